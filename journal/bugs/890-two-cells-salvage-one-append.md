# 890. Two cells salvaged the same append

**Fixed.**

**How it showed.** In the promise check's `given-up-rows-in-cells`, seed 75101, the restored table had one append twice. The live table was right.

**Cause,** inferred from the logs. The append had been tried in both cells during the outage. Cell 1 found its pieces first and took them. Cell 0 found its own two seconds later, and a lower cell always went first for loose pieces.
Cell 1 still called them loose, since it had not searched again.

**Fix.** A cell's decision to take a batch is one step, after which it answers as if the batch were in a stripe. A batch that it has left to a lower cell before that step is not taken (`salvage::claims`).

**Left.** A report may be committed only after the next search. [3034](3034-leads-in-a-second-recovery.md) has what is mended of that.

**Tests.** `one_cell_takes_a_batch_that_a_lower_one_finds_late`. `tests/recovery/test_given_up_rows.py` brings that order about with an acknowledged append, and had 2,000 rows for 1,000 in both of two runs without the fix.
