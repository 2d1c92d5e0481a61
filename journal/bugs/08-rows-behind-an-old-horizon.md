# 08. Rows behind an old horizon are acknowledged and deleted

**Fixed.**

**How it showed.** A retention was set too short, and then reset or lengthened. The expired rows were loaded again. Every append got 200, and none was ever seen.

**Cause.** The horizon outlives the retention that set it, and no append was checked against it.

**Fix.** The catalog remembers the period from which the horizon was worked out. If the present one is longer, the times in between are *closed*
(`Retention::closed_times`), and an append with a row among them gets `bad_rows`. The writer looks at the rows, and the catalog checks at the commit that it looked for the
right times, so an `ALTER` that the writer has not heard of changes nothing. A retry of a committed sequence still gets its first reply.

Showing such rows was the other way. But then `retained_from` would no longer say which rows an answer has.

**Cost.** One such row refuses its whole append. The catalog reads no clock, so the closed times stay as they were at the `ALTER` until the horizon next moves, and may take in rows
that are by then too old for the new retention too. A commit and a table's retention each have another field.

**Tests.** `test_horizon.py`, and `a_commit_is_checked_against_the_times_that_are_closed_when_it_arrives`. `test_retention.py` expected such rows to be acknowledged and lost, and now expects the refusal.
The simulation accepts `bad_rows` only for an old row, and only after the retention has been changed.

**Attacked.** The refusal made a listener drop its whole batch for one record from a sender whose clock was never set: 1,001 records for one, and after a `RESET` that never ended.
It now leaves out only those records, and counts them as `refused` (`test_a_record_behind_an_old_horizon_takes_no_others_with_it`). For loads, see [bug 125](125-loads-and-old-horizons.md).
The catalog's test fails with its check taken out.
The mend was run with a listener that was sent 3,000 fresh records and 150 from 1970, while the retention was set and reset 150 times. Every fresh one was stored.
