# 1660. In one simulated run, expiry was still held after the clocks had returned

**Fixed.** An independent checker found it in one of 2,000 new seeds, `900341366 --trash`, at commit 28f0fe34. All clocks were a year ahead for six seconds, and four voters were destroyed just after they returned. Status kept the hold and the year's lead.

**A wrong guess.** We thought that the check came too early, 1.7 s after the return. That commit was built again with a check that waited, and the hold was still there 44 s later.

**Cause.** The check was wrong. Of the 14 machines four were dead, and three had clocks that were a year or more ahead all along. So only seven said that the time had gone back, and it takes over half.
That rule keeps a minority of wrong clocks from moving the time during an outage, and the hold is its safe side.

**Fix.** The simulation accepts a lead after a jump while no more than half of the peers run with a clock that is not ahead. The manual now says how many must return. No peer's code has changed.

**Tests.** `test_the_hold_ends_though_four_voters_die_as_the_clocks_return` in `trash/test_clock_jumps.py` has the same faults on real peers, without the three wrong clocks. The seed is now another run, which `test_untraced_seeds.py` keeps.
