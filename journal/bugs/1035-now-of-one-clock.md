# 1035. `now()` is the clock of the one peer that was asked

**Fixed.** An independent tester of the promises set one peer's clock back, and its last hour had rows of five days ago.

**Cause.** A statement read its peer's wall clock.

**Fix.** A peer believes its clock while that is within 5 s of the catalog's last tick, carried on by its monotonic clock. Otherwise it takes the median of five peers' clocks, from as many machines as it can, until the next tick (`peer::detector::present`).
The tick alone, which listeners use, would not do. After a start it cannot tell a clock that is ahead from a blackout, for up to a minute. It serves only until version 3 is active, since older peers cannot be asked.

**Cost.** One more round trip for the first statement after a start, and after each tick while the clock is wrong.

**Tests.** `tests/clocks/test_now_at_a_wrong_clock.py`.
