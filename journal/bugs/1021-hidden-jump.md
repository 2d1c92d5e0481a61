# 1021. Status hid a jump of the clocks after a recovery

**Partly fixed.** An independent tester of the tools for operators followed the advice of `shardcount status`, and so confirmed a jump of a year.
A review of the journal noted that the first reading of a cluster, and a slow drift, are believed with no hold.

**Cause.** Status gave one reason for a hold. And each tick forgave the clocks two seconds, for delays on the way, so small gains never added up.

**Fix.** Status names the jump too. The detector compares the clocks with its machine's unadjusted one over many ticks, and records what they have gained as a lead (`detector::clocks::Drift`).
The usual monotonic clock would not do, since a time server slews that as well.

A first reading has no fix. A cluster that is founded a year ahead and gets today's rows sees the very bytes and clocks of one that is founded next year and gets an archive. The second must expire them.

**Cost.** Clocks that are slewed forward for good reason now delay expiry, as a step does.

**What is left.** If most clocks are ahead when a cluster is founded, rows expire early with no hold. **Meanwhile.** Check the clocks before you set a retention. Putting them right within a day brings the rows back.

**Tests.** `recovery/test_clock_jump_hidden_by_a_recovery.py` and `clocks/test_slow_drift.py`. `clocks/test_first_reading.py` shows what is left.
