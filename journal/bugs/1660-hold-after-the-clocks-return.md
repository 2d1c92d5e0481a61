# 1660. In one simulated run, expiry was still held after the clocks had returned

**Open.** An independent checker found it in one of 2,000 new seeds, `900341366 --trash`, at commit 28f0fe34. All clocks were a year ahead for six seconds, and four voters were destroyed just after they returned. 1.7 s after that return, status still had the hold and the year's lead.

**Cause.** Probably the check is too early: it reads the lead once, and the catalog had taken no tick since those voters died. That is not proved, since the run stops there. Nothing has been tried.

**What is left.** In one simulated run, expiry was still held two seconds after wrong clocks had returned. It is not known whether that would have ended by itself. **Meanwhile.** If a hold outlasts the clocks' fault, check them and run `RESUME EXPIRY`.

**Tests.** None shows it, since the peers have changed and the seed is now another run. `test_untraced_seeds.py` demands that the run passes.
