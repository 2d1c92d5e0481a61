# 400. `recover` brings back a shorter retention, which deletes kept rows

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A retention was made longer, and `recover` went on from a log that lacked that change. The old period came back, and expired rows
of the kept snapshots before the operator could set it again. That breaks promise 52.

**Cause.** A recovery kept each retention as the old log had it, though it cannot know what became of it in the lost end.

**Fix.** A recovery holds every retention: no horizon moves until the table's retention is set again (`State::skip`). `recover` says so, and status names the tables.

**Cost.** After a recovery, rows stay beyond their period, and take room, until an operator acts. Rows that had expired in the lost end may be gone, and queries that reach them get `range_unavailable` until then. The catalog's and the wire's formats changed.

**Tests.** `test_a_retention_that_comes_back_expires_nothing_until_it_is_set_again` in `test_after_recover_numbers_reused.py`.

**Attacked.** A tester found no loss, but the failing queries above.
