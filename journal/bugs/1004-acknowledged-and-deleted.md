# 1004. A row from a purged time was acknowledged and deleted at once

**Fixed.** A review of the documents and an independent tester of the promises found it, with a row dated 1970 and with a listener whose clock was 400 days behind.

**Cause.** Only the purged times that the present retention would keep were refused. A late row also shared the age of the others of its time.

**Fix.** Every time under the floor is refused, and a listener counts such records as `refused`. A row between the floor and the horizon puts a young record into the trash, which holds the floor back for a day.
Resetting the age of the existing record would not do: one sender with an unset clock would hold the floor for ever. So that record keeps its age, and writers close its times when it is due.
A listener first dated records by the catalog's last tick. For a minute after a start, that cannot tell a clock that is ahead from a blackout. Each record now keeps its arrival by the monotonic clock, and is dated just before its append by [the time of `now()`](1035-now-of-one-clock.md), for which the listener waits (`collector::dating`).
That includes the year of a syslog time that names none. A time that the sender gave in full stays: a tester of the first fix found those moved too.

Two more testers broke the first fix. A commit gave its earliest time in whole minutes, so a sound row in the floor's minute got `too_few_peers`; it is now exact (`test_sound_row_refused_after_a_purge.py`).
And a purge took a late row that had come after its snapshot; the floor now stops before such a record (`test_dated_purges.py`).

**Cost.** One such row gets its whole append refused. Expired rows may stay for two days. Until an upgrade is finalized, every row behind the horizon is refused. Until version 3 is active, a listener has only the last tick to go by.

**Tests.** `tests/clocks/test_listener_times.py`, `tests/trash/test_rows_that_come_late.py`, and the first two of `tests/durability/test_acknowledged_and_gone.py`. `tests/clocks/test_one_wrong_clock.py` has the listener.
