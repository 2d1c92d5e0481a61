# 890. Two cells can both restore an append that was tried in each

**Open.**

`given-up-rows-in-cells` of the promise check, seed 75101 on 02c79b0f, had one append twice in the restored table. The live table was right, and no row was missing.
Its producer had tried it at three peers while the catalog was out, and it was acknowledged only after the recovery. Both cells searched at the same moment, with no silent peer. Two seconds later one searched again, and made two more finds.

The cause is inferred from that and from `peer/src/salvage/claims.rs`. A cell leaves a batch to one that has it in a stripe, or that has its pieces and a lower id.
If the lower cell's first search misses its own pieces, the higher cell takes the batch. But its claims list the batch as pieces until it searches again, and meanwhile the lower cell takes it too.

`tests/recovery/test_given_up_rows.py` brings that order about, with an append that was acknowledged before the outage. It had 2,000 rows for 1,000 in both of two runs.

A cell could publish what it is about to take as taken. That has not been tried.
