# 79. A snapshot whose rows are all retained is refused as expired

**Partly fixed.**

**How it showed.** A late row, four days old, went into the stripe of 99 fresh ones. Once it had expired, the snapshot from before it was refused. So was one whose append had rows on both sides of times that expired later.

**Cause.** The catalog knew only the span of a stripe's times, and took its first snapshot for that of each of its rows. And it kept one number for all that had expired, so every later snapshot was refused too once its own horizon was forgotten.

**Fix.** A commit says in which runs of seconds its rows lie. The voters keep for each table at which times it has rows, and since which snapshot (`state::arrivals`). Rows that come in order make a single run.
When a horizon passes some, the table notes the range of snapshots that saw them, and only those are refused.

**Left.** Three bounds: 32 runs in an append (512 if the gaps are over a minute), 512 in a table, and 1,500 ranges of snapshots. Within them a snapshot is refused only if it saw a row that is gone. Past the first two the narrowest gaps are taken to have rows, and a snapshot
may be refused early by the width of such gaps. Past the third, the oldest snapshots are refused. None leads to a wrong answer.

No bounded catalog can be exact. Take a table with one row that never expires. Before each of *n* moves of the horizon, append a row that this move will pass, or do not. The snapshot from just before the move must be refused in the one case, and
answered in the other. Those rows are then deleted, so the *n* bits can be kept nowhere else. The members could be asked about the rows that are still there, which would lift the first two bounds. But each move of a horizon would then be a query, which
has to fail, or to guess as now, while a stripe is out of reach.

The last case of `test_horizon.py` passes the first bound, and is expected to fail. That bound was 32 whatever the gaps, so a year's daily summary could cost a snapshot a day. Now it costs at most a minute until the table's own bound is reached.
That only moves the bound. So would keeping the gaps nearest to the horizon instead of the widest. Taking a left-out gap to be empty is not safe: a snapshot would then answer without a row that it had.

**Cost.** A commit has about 16 bytes for each run, and its writer sorts the seconds of its rows. A voter keeps up to 12 KiB for each table. The commit and the catalog's state have another field, and a stripe has one fewer.

**Tests.** The last three tests of `test_horizon.py`, `a_late_row_costs_only_the_snapshots_that_saw_it`, and `a_snapshot_is_refused_if_it_saw_a_row_that_is_gone_and_otherwise_only_among_very_many_times`, which compares random histories with their rows.

**Attacked.** The first fix was only read. The present one has been run in the simulation with `--alter`, which catches an old snapshot that answers without a row that it had.
On real processes, 48 tables got old rows as CSV, NDJSON, Arrow and Parquet and from a listener: with columns in another order or left out, NULL times, the years 1, 1969 and 9999, every unit and a zone, a time column that was added later,
and over 32 and 512 runs. Retentions were then set, reset, lengthened and shortened. Of 2,172 queries at old snapshots, 1,375 gave their first answer and the rest were refused. A writer that is ahead of a `recover` was only read: its commit is under every group's floor.
The test of random histories failed for six of seven breakages of `arrivals`. `rows_on_both_sides_of_earlier_ones_are_all_noted` was added for the seventh.

**What is left.** An old snapshot is refused as expired though its rows are still there: up to a minute early if an append's times are scattered over more than 32 spans, and earlier if a table's are over more than 512. The oldest snapshots are also refused once 1,500 separate ranges of snapshots have lost rows, and those that need expired rows once the horizon has moved 256 more times. **Meanwhile.** Ask at a later snapshot. No answer is wrong.
