# Several cells: freshness, order and refusals (5a180357)

All ran on the unchanged binary, as separate processes, on 3 cores. Causes were read from the source, and no remedy was tried.
The tests need `cells_tools.py` beside them.

## 1. An append to a new table is acknowledged and not stored, if the old table was kept under another name

- **Kind:** an acknowledged append is missing. Plain use, no fault.
- **Promises:** 6, "A new table knows none of a dropped table's producers"; 19, "DDL is visible at every peer once it is answered"; and so 1 and 3.
- **Trigger:** `DROP TABLE t; UNDROP TABLE t AS old_t; CREATE TABLE t`. After all three are answered, producers send sequence 1 to `t`, without `table_id`.
  The peer that they ask has not heard of the drop. With feeders, a view is up to a second or so old.
- **Expected:** 8 rows in `t`, perhaps after one `overloaded`. **Got:** 4 rows.
  - With the same rows as before, 4 of 8 got **200**, with a snapshot from before `t` was made (27, for a table made at 39). Only `old_t` has those rows.
  - With other rows, 4 of 8 got `stale_sequence` from a table that they had never written to.
- **Runs:** 3 of 3 for each, on 28 peers in two cells. The controls passed, 12 of 12: the old table stays in the trash, or the appends come 3 s later.
- **Cause:** a small append takes its table from the peer's own view (`front/src/http/append.rs:89`). The guard against a rename reads that same old view (`peer/src/append/commit.rs`, `commit`).
  The catalog answers from the old table's producers *before* it checks `born < restored` (`records/src/state/appends.rs`, `commit`). `Append::deliver` looks the name up again after neither reply.
- **Siblings, read only:** `forbidden` and `stale_generation` come from the old table in the same way. An append of no rows skips `restored` altogether.
  A replaced look-up table with `UNDROP TABLE routes AS before` should do the same. A cut or a slow feed would widen the window.
- **Remedy:** for a commit born before `restored`, give no verdict from the producer's record until the writer has a newer view and has checked the name. A second delivery of a commit that was stored must still not get a final refusal.
- **Test:** `test_append_judged_by_a_renamed_table.py`

## 2. `"ranges": true` turns a look-up table's `-0` into `0` (a lead of `queries`)

- **Kind:** a wrong value, a very small one. **Promise:** 132.
- **Trigger:** groups joined to a look-up table, under `ORDER BY ... LIMIT`. In one row `east` was `0.0` while `atan2(east, -1)` was `-3.14`.
- **Cause, a guess:** a range's sort adds all columns as keys, and keys' zeros are normalised (`sql/src/ranges`). The 32 statements of `tests/test_zeros_in_lookups.py` did not change.
- **Runs:** 3 of 3. The control, without ranges, passed each time.
- **Test:** `test_negative_zero_by_ranges.py`

## 3. The trash ages while there is no quorum, and a dropped table is purged when service returns (a lead of `record`)

- **Kind:** lost data, of a dropped table. **Promise:** 181, the period is "counted while the cluster runs", if a cluster that answers nothing does not run. Also the standing rule: a pause may cost only time.
- **Trigger:** `--trash-seconds 35`. Five seconds after `DROP TABLE`, five voters are paused for over 40 s. `UNDROP` gets `no_quorum` meanwhile.
- **Expected:** `UNDROP` works 12 s after they resume. **Got:** `unknown_table`: the trash no longer has it.
- **Runs:** 3 of 3. The control, with all peers killed for 40 s, passed 3 of 3. It did not show in six runs whose outage began right after the drop, presumably before a tick.
- **The leader's credit of 10 minutes did not bound it:** with `--trash-seconds 680` and a pause of 700 s, the table was gone 15 s afterwards. That is one run, not traced. A day's trash was not tried.
- **Cause:** stopwatches run without a quorum (`peer/src/detector/stopwatch.rs`), and a tick adds all of that time (`records/src/state/clock.rs`).
  The credit (`peer/src/guard/mod.rs:53`) also refills while nothing can commit.
- **Remedy:** count only the time in which the catalog was writable.
- **Test:** `test_trash_ages_without_a_quorum.py`

## What held

`cells_storm.py` is the load and its checker. Two runs: 51 peers in three cells for 200 s (small stripes, folding, a grace of 8 s), and 36 peers in two cells for 240 s (defaults).
They had 5,812 acknowledgements, 2,050 final refusals, 3,144 answers (556 at old snapshots), and 11,137 bare reads of the snapshot. **No breach, and no panic.**

- Faults: full, one-way, partial and flapping cuts, random one-way meshes, pauses, kills and SIGTERM. They hit the leader, 4 to 7 voters, a whole cell, half of one, or its peers without votes.
- Copies, rivals under one sequence and the next sequence raced at different peers, beside `DROP`, `UNDROP` and `ADD COLUMN`.
- Checked: no snapshot is below one that any client had been given, by status too; each append shows from just its snapshot; refused rows never show; every value is right.
- The checker was not tried on a tampered record. There were no bad disks, and no `recover`.

## The earlier testers' leads

| lead | what came of it |
| --- | --- |
| `-0` by ranges | find 2 |
| The bound of `approx_top_k` | Held on two cells for k = 3, 30 and 100: the right values, no weight too low, at most 141 over with a bound of 1,122 |
| "refused a reply to another question" | Not in either storm's logs. Read: such a reply is dropped before decoding |
| `retained_from` moves after a purge | Read only: `horizon_for` gives the floor for the snapshot's own horizon only if no row lay between. The rows stay right |
| A half-cut detector moves sound fragments | The first storm had such kinds of cuts past its grace, with no loss or wrong answer. Detectors were not aimed at, nor moves counted |
| Limits by `size_of` | Not tried: it takes another build |
| `spent/` fills a small `disk_mib`, and purges the trash | Not tried. It would be one more trigger of 1005 |
| The trash ages without a quorum | find 3 |
| An `append` token adds rows to an administrator's draft | True, in one probe: its row was in the table after `replace`. It may append to the table anyway, so this is not counted as a find |

## Leads that I had no time for

- A listener takes its table from its own view, and never asks again (`collector/src/deliver.rs:117`). It may leave out a column that was just added, as in 1002.
- An append's `expired` is counted by the writer's view, so an old view may give too few (`peer/src/append/mod.rs`, `write`).
- Status gives the view's snapshot, which may be ahead of the voters' marks (`peer/src/status/mod.rs:308`). The storms checked 1,284 of them, and it did not show.
- Not run: the PostgreSQL port, fences and revocations under partitions, peers that change cells, and cells of over 64.
