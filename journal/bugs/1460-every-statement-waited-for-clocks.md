# 1460. A statement that does not read the time can fail for it

**Fixed.** A developer suspected it of a stray `no_quorum` in the simulation. That was never proved, but the code showed that any statement could wait 2.5 s for other peers' clocks and then fail, even `ROLLBACK`.

**Cause.** The fix of [bug 1035](1035-now-of-one-clock.md) found out the time before each statement.

**Fix.** A statement is planned without the time. Only if the planner says `TimeUnknown` are the clocks asked, and it is planned again. A search of the text would miss views.
A transaction notes its start by the monotonic clock, and the first statement that reads the time reckons back to that (`peer::Began`).

**Cost.** A statement that reads the time is begun twice.

**Tests.** `tests/clocks/test_now_only_when_read.py`.
