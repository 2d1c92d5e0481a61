# 1650. A small step back ended a clock hold, if `init` had run on a clock that was ahead

**Fixed.** An independent tester of the operator's tools ran `init` a year ahead, on a cluster whose own clocks were right.
Those later jumped by 200 days, which held expiry, and stepped back by 10 seconds. The hold ended, and today's rows expired.

**Cause.** Since [bug 1021](1021-hidden-jump.md), a step back to within a day of `init` ends all of a lead. That is meant for a lead that was measured from `init`. But every time before `init` passed for such a return.

**Fix.** The detector ignores the time of `init` while that is later than the time that the cluster is sure of. So whatever a return forgives is at most that day.
A lower bound on the new time alone would not do, since the clocks may jump just as far as that of `init` was ahead. The test has that case too.

**Cost.** None.

**Tests.** `test_a_step_back_does_not_end_a_later_hold_if_only_init_was_ahead` in `clocks/test_first_reading.py`.
