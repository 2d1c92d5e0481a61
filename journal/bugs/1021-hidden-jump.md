# 1021. Status hid a jump of the clocks after a recovery

**Limit.** An independent tester of the tools for operators followed the advice of `shardcount status`, and so confirmed a jump of a year.
A review of the journal noted that the first reading of a cluster, and a slow drift, are believed with no hold.

**Cause.** Status gave one reason for a hold. And each tick forgave the clocks two seconds, for delays on the way, so small gains never added up.

**Fix.** Status names the jump too. The detector compares the clocks with its machine's unadjusted one over many ticks, and records what they have gained as a lead (`detector::clocks::Drift`).
The usual monotonic clock would not do, since a time server slews that as well.

The first reading was thought to have no fix, but one more clock has been seen by then: that of the machine where `init` ran. `init` now writes its time into the peers' files. A first reading over a day later is a jump, and holds expiry.
A smaller error hides rows early, but the trash's day keeps them until their time, unless they are purged. That slack shrinks with the trash's period, down to 30 minutes. A bound of 30 minutes, as for other jumps, would hold nearly every real founding.
A tester found that the real wait since `init` stayed as a lead when the clocks were put right. A return to within a day of `init` now ends all of it.

If that clock is as far ahead too, nothing is left to compare with. Such a cluster, when it gets today's rows, sees the very bytes and clocks of one that is founded next year and gets an archive. The interface has the second expire them.
Waiting for a row of the present as a witness was rejected for that reason. `dev` and `host` found a cluster on one machine, so its clock stands until others join.
But the operator's machine has a clock too. Status gives the time by which rows expire, and `shardcount sql` sets no retention while that is over 30 minutes ahead of its own.
A tester showed that this also refused the longer retention that would bring rows back, so a table with expired rows in the trash is exempt. If the status cannot be read, as behind a proxy for statements, nothing is compared. That call is outside `--timeout`, and took up to 5 s beside a frozen peer.
Left to try: the console could do the same.

**Cost.** Clocks that are slewed forward for good reason now delay expiry, as a step does. A cluster that is founded over a day after `init`, or over a shorter trash's period, needs one `RESUME EXPIRY`. `shardcount sql` asks for the status before a retention, and sets none from a machine whose clock is far behind.

**What no design ends.** Every clock that the cluster has seen, that of `init` too, is ahead by the same time, and today's rows come. Or those clocks are right, and rows come that are older by that time. Every byte and every reading of a clock is the same, and in the second case the retention must delete the rows.
A second author tried to refute that:

| idea | why it fails |
| --- | --- |
| Hide such rows, but purge none until a row has come that was not expired | Clocks that are 60 days ahead pass that test under a retention of 90, and delete rows after 30. A listener's own times pass it always |
| Never purge a row that arrived expired | A table has one floor, so one sender with a wrong clock would stop it for good. It does not help in the case above either |
| Compare with the binary's date, or with certificates' | Those give a time that has passed, and the harm needs one that has not come. Certificates are made by `init`'s clock |
| Ask a time server | The cluster may reach none, and its machines' own may be the cause |
| Compare with clients' clocks | Neither HTTP requests nor PostgreSQL's carry one. `shardcount sql` does compare |

A tester tried one more: purge nothing until the table has been running for as long as its retention, as counted by ticks, which no clock can hasten. That keeps the rows whatever the clocks say. But a first retention on a table that was loaded with an archive would then free no room for months, and the interface has it free that room.

The safest default is the present one: hold at jumps, keep the rows in the trash for its period, count them as `expired` in each reply, and bring them back when the clocks are put right.

**Tests.** `recovery/test_clock_jump_hidden_by_a_recovery.py` and `clocks/test_slow_drift.py`. `clocks/test_first_reading.py` has the first reading, the command, and that default.
