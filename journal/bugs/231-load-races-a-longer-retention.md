# 231. A load failed with later rows stored, if a retention was lengthened under it

**Fixed.**

**How it showed.** Found by the check of promises, as what was left of [bug 125](125-loads-and-old-horizons.md). An append with an expired row was held up on its way, and the retention reset meanwhile. The load failed with `bad_rows`,
and the later appends were stored. By promise 71 it stops at a bad row with just the rows before it stored.

**Cause.** The row was no bad row when the load checked it, and was one when the catalog saw it. Up to seven later appends go out in between. The same befell a load that was killed with such an append unsent, and resumed after the change.

**Fix.** The load sends that append again without the rows whose times have been closed, says so, and goes on. Times are closed only by a longer retention, and only behind the horizon. So just before the change those rows had expired, and
would have been acknowledged and never seen. The table ends as if the append had come at that moment, and the load counts its rows likewise. A closed time in a chunk that is first checked after the change is a bad row, as before.

Resumed, such a load at first told fewer rows, since it took the count from the reply to the shorter append. It now counts the rows of its input.

Sending chunks with expired rows one at a time would not do, since a retention can be shortened and lengthened again while any chunk is on its way.

**Cost.** Such rows are not in the file of `--bad-rows`. After eight refusals of one append, each of which takes another change of the retention, the load gives up.

**Tests.** `test_a_load_outlasts_a_retention_that_is_lengthened_while_an_expired_row_is_on_its_way` and the next in `test_horizon.py`, which hold the append in a proxy.

**Attacked.** Eight loads had their retention lengthened with all appends held, or afterwards, and were resumed. Their rows were right.
