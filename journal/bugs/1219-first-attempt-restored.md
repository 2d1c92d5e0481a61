# 1219. An unanswered attempt is restored though its retry was kept

**Fixed.** A developer met it in `simulate 98 --alter`, at commit c76e524a. An append got no reply, and its retry at another peer was acknowledged. A `recover` 45 s later kept the retry, and put the first attempt among the given-up rows.

**Cause.** A search tells retries by a hash. Since [bug 1015](1015-forgotten-producer-taken-for-a-retry.md) that covered when the table was last altered, so a retry after `ADD COLUMN` was another append.
This was found by reading, and then shown on real processes. The seed's mode adds a column, but it was not run again at that commit, so it may have had another cause.

**First fix.** The hash covers that snapshot only if the table was ever altered by more than a column (`View::era_of_producers`). The dates of its columns tell that. A later column would hide a forgetting, so it then puts a mark before those dates.
A snapshot of its own for the last forgetting would cover the other tables. That has not been built, since it changes the released shapes of the checkpoint and the feed.

**Cost.** None was measured. The mark is written once version 3 is finalized.

Another tester showed it for an `INSERT ... SELECT` over a growing table, whose attempts have other rows and so other hashes. Hashing its text was considered and not built.
A search would then keep one attempt of the two, and nothing on the disks says which was acknowledged. Restoring both loses no row.

**The end of it.** That still left attempts with other hashes: after `forget-producers`, `UNDROP` or some columns, and those of an `INSERT`. From version 4 a piece is given up only with a [receipt](../receipts.md) of its commit. The first attempt has none, and is kept apart as uncertain.

**Tests.** `recovery/test_retry_across_a_new_column.py`, `recovery/test_uncertain_rows.py`, and the simulation's `receipted`.
