# 1400. One voter from an undone `recover` overthrows the restored catalog

**Partly fixed.** Found by a developer, with a new test for [334](334-later-voters-after-a-restore.md). `recover` was run after a backup, and all peers but one voter were then put back. That voter started in a later blackout.
All others copied its log. The rows since the restore were gone, and the table was unreadable.

**Cause.** A recovery's log ranks above all earlier ones, and knows no entry from before it. So it contradicted nobody, which is how [333](333-late-voter-after-a-restore.md) tells a fork.

**Fix.** Each voter of such a log once had it. So one with a log from before the recovery now counts as a bad disk in a survey, and five make the voters wait.
With nine, and earlier logs that are enough to go on from, the late voter sets its log aside (`consensus::seat::abandoned`).
A paused peer then answered from its view of the undone recovery, for the same reason. It now starts afresh before it goes back to the earlier voters.
A paused voter could also win an election as it woke, and send its checkpoint over all logs. A follower now leaves Raft rather than take a checkpoint that does not continue its own log, so such a leader commits nothing.
A tester then killed the peer that ran `recover` while its new log named only itself. A peer with such a log now asks the caller's leader first, as any other does.

**Cost.** If five to eight voters go back to disks from before a recovery, it takes `recover` again.

**Left to try.** When the paused leader of the undone recovery woke, queries got `range_unavailable` in two of three runs, and still did after 80 s. In those runs there were 19 restarts among the 19 peers, so its view had probably reached all.
They probably dropped the later pieces by that view; this has not been traced. A peer should take a view of a new recovery only once a quorum of that recovery's voters has answered a read.

**What is left.** A peer that was stopped during a `recover`, and left out of a later restore, takes the cluster back to that recovery if it starts in a blackout or wakes from a pause. The rows since the restore go to the trash. If the leader of a finished `recover` is paused throughout such a restore, those rows can be lost. **Meanwhile.** Stop every peer for a restore, and empty the directory of each that it leaves out.

**Tests.** `recovery/test_interrupted_recover_then_restore.py`. The cases `after_a_recover` and `both` in `test_later_voters_after_a_restore.py`.
