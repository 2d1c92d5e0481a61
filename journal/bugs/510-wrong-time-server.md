# 510. Ten seconds of a wrong time server erase a table

**Fixed.**

**How it showed.** On f03f0682, all clocks were a year ahead for 10 s, under a retention of 90 days. Every row expired. With the clocks right again, a fresh row was acknowledged and never seen.

**Cause.** The detector believed any time that most of a cell's clocks had reached, and a horizon never went back.

**Fix.** The wall clocks are compared with monotonic ones, and a jump holds expiry. Clocks that go back take the horizon back. See [trash.md](../trash.md).

The first fix missed a horizon that was in the future before the upgrade, since no tick saw those clocks go back. The first reading now counts as a jump back.

**Cost.** A stop of all peers for over 30 minutes needs `RESUME EXPIRY`. The log gets two entries a minute.

**Tests.** `tests/trash/test_clock_jumps.py`, `simulate --trash`, and the scenario `time-server`.
