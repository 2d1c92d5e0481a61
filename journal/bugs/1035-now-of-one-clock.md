# 1035. `now()` is the clock of the one peer that was asked

**Open.** An independent tester of the promises set one peer's clock back, and its last hour had rows of five days ago.

**Cause.** A statement reads its peer's wall clock.

**Fix.** None yet.

**Cost.** None.

**What is left.** `now()` is the clock of the peer that is asked. **Meanwhile.** Keep clocks set, or write the time.

**Tests.** `tests/clocks/test_now_at_a_wrong_clock.py`.
