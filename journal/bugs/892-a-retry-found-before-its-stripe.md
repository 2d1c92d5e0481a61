# 892. A given-up append is restored twice if its retry is found before its stripe

**Fixed.**

`given-up-rows` of the promise check, seed 75201 on 9f8f06a2, had one acknowledged append twice in the restored table. The cluster had one cell, the live table was right, and no row was missing.
The producer had sent the append again, which left loose pieces. Eight peers were silent in the first search, and none in the second.

The cause is inferred from that and from `peer/src/salvage/plan.rs`. A sealed stripe with too few holders settles none of its batches, so the retry's pieces are taken from another group.
The next search takes the whole stripe, since it has other appends too.

`tests/recovery/test_given_up_rows.py` keeps five of the stripe's holders off during the first search. It got 4,000 rows for 3,000, and does so on c29f7d28 too.

Now a batch's loose pieces are left alone while it is in a stripe that the silent peers could make readable.

**What that costs.** Those pieces are not repaired until the peers answer or are removed. Status counts their rows under `unreadable_rows`, with the rest of the stripe's.
The rule needs one answering peer that has the sealed stripe. Taking the pieces at once and hiding the stripe's copy later would avoid both, but a stripe can hide only its first appends.
Simply counting the batches as settled would have told other cells to leave their own copies too.
