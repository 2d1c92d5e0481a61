# 1035. `now()` is the clock of the one peer that was asked

**Fixed.** An independent tester of the promises set one peer's clock back, and its last hour had rows of five days ago.

**Cause.** A statement read its peer's wall clock.

**Fix.** A peer believes its clock while that is within 5 s of the catalog's last tick, carried on by its monotonic clock. Otherwise it takes a time on which five clocks agree, or the median of nine, from as many machines as it can, until the next tick (`peer::detector::present`).
The tick alone, which listeners use, would not do. After a start it cannot tell a clock that is ahead from a blackout, for up to a minute. It serves only until version 3 is active, since older peers cannot be asked.

An independent tester of 300 peers broke the first fix twice. It took the median of five, and every peer asked p0 to p7, so four peers that booted in 1970 misled 109 sound ones.
And it fell back on the doubted clock if the witnesses were a second late.
Another tester broke the second: six peers of one machine agreed with each other. So a machine now has one vote, if there are nine.
A majority of fewer machines was tried, and a third tester broke it: beside one machine of 14 peers, two small ones could mislead or stop all. There each peer counts.
And a clock that had stood still through a blackout agreed with the tick from before it. So a peer now always asks once after its start.
The simulation then gave `no_quorum` with four peers destroyed, since four others had come back and were not yet asked. Peers that are marked as down are now asked last.
In seed 186 a peer whose cut had just healed gave `no_quorum`, probably since it asked nobody twice while dead peers kept it waiting. Failed calls are now repeated.
That gave the seed another course, so its passing does not prove the cause. It failed at commit 58b8d110.

Bugs [1460](1460-every-statement-waited-for-clocks.md) and [1461](1461-now-after-a-pause.md) have since changed when a peer asks: for each statement that reads the time, and no other.

**Cost.** One more round trip. A peer that hears too few others gives such a statement `no_quorum`.

**Tests.** `tests/clocks/test_now_at_a_wrong_clock.py`, `test_now_after_a_boot_in_1970.py`, and the other `test_now_*.py` beside them.
