# 79. A snapshot whose rows are all retained is refused as expired

**Partly fixed.**

**How it showed.** A late row, four days old, went into the stripe of 99 fresh ones. Once it had expired, the snapshot from before it was refused.

**Cause.** The catalog took a stripe's first snapshot for that of each of its rows. And it kept one number for all that had expired, so every later snapshot was refused too once its own horizon was forgotten.

**Fix.** A stripe notes the appends that lowered its earliest time, and a table keeps the ranges of snapshots that saw a row which has expired since.

**Left.** The catalog knows an append's times only as a span of whole minutes. It keeps 16 such notes for a stripe and 64 ranges for a table. Past that it still errs towards refusing, and never towards a wrong answer.

The last test of `test_horizon.py` shows it, and is expected to fail.

**Cost.** A few more bytes for each stripe in the catalog.

**Tests.** `test_horizon.py::test_a_snapshot_whose_rows_are_all_retained_is_still_answered`, and `a_late_row_costs_only_the_snapshots_that_saw_it`.

**Attacked.** Read only, and no further hole was found. `a_late_row_costs_only_the_snapshots_that_saw_it` covers the ranges of snapshots; only `test_horizon.py` covers a stripe's notes. That test could wait for a count of stripes that had already gone by, and now waits for the final one.
