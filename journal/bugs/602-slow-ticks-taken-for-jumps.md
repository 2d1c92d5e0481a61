# 602. Slow disks were taken for jumps of the clocks

**Fixed.**

**How it showed.** With right clocks, syncs of 1.1 s and one frozen peer, `clock_lead_seconds` reached 13 in 90 s. It shrinks by 86 s a day, so by extrapolation three and a half hours of such disks would hold expiry. Syncs of 0.4 s gave no lead.

**Cause.** No stopwatch counts the time from reading the clocks until the peers hear of the tick. Over 2 s of it counted as a jump.

**Fix.** Each peer also tells whether its wall clock has kept pace with its monotonic one since the tick before the last. If most peers of the keeper's cell say so, up to a minute counts as a delay. A larger allowance for all would have believed real jumps of that size.

**Tests.** `tests/trash/test_slow_ticks.py`, and `a_tick_that_was_slow_to_arrive_is_no_jump`.
