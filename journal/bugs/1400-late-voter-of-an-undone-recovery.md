# 1400. One voter from an undone `recover` overthrows the restored catalog

**Limit.** Found by a developer, with a new test for [334](334-later-voters-after-a-restore.md). `recover` was run after a backup, and all peers but one voter were then put back. That voter started in a later blackout.
All others copied its log. The rows since the restore were gone, and the table was unreadable.

**Cause.** A recovery's log ranks above all earlier ones, and knows no entry from before it. So it contradicted nobody, which is how [333](333-late-voter-after-a-restore.md) tells a fork.

**Fix.** Each voter of such a log once had it. So one with a log from before the recovery now counts as a bad disk in a survey, and five make the voters wait.
With nine, and earlier logs that are enough to go on from, the late voter sets its log aside (`consensus::seat::abandoned`).
A paused peer then answered from its view of the undone recovery, for the same reason. It now starts afresh before it goes back to the earlier voters.
A paused voter could also win an election as it woke, and send its checkpoint over all logs. A follower now leaves Raft rather than take a checkpoint that does not continue its own log, so such a leader commits nothing.
A tester then killed the peer that ran `recover` while its new log named only itself. A peer with such a log now asks the caller's leader first, as any other does.
It took its seat meanwhile, and in a blackout found no leader. [1610](1610-sole-voter-outruns-its-check.md) mends both.

**Cost.** If five to eight voters go back to disks from before a recovery, it takes `recover` again.

**The paused leader.** When the paused leader of the undone recovery woke, queries got `range_unavailable` for good. All 19 peers started afresh, which shows that its view had reached them all.
By reading, `upkeep::staged::drop_doomed` then dropped the later pieces, since a recovery raises every floor. That step was not observed.
A peer now takes a view of a recovery that is new to it only once most voters have answered a read with a mark from that recovery (`Feed::may_take`). The test failed two of two runs before, and passed four of four after.
That costs one read after each `recover`, and at each start in a cluster that has had one. With under seven voters such a peer gets no view.
It does not help if the late peers are most of that recovery's voters, as while it has only one.

**The paused sole voter.** 1610 asks whether others know of the recovery, which tells nothing once its list has spread. A running peer tells of that at once, and so does one that starts with only the claim.
Any peer also tells one with an empty disk: a tester of 1610 lost the rows in one of five blackouts with one such disk, and in two of four with four. A running peer could check anew for each caller from before the recovery, but not before it has a log. That has not been built.

**The command.** `shardcount restore` begins a new [incarnation](../incarnations.md), and no message of a peer that it left out reaches the others. With it, both cases that were left keep their rows.

**The limit.** Without the command, a peer that was paused or cut off during a `recover`, and left out of a later restore, takes the cluster back to that recovery when it returns. So can one that was stopped, if other peers that were left out know of that recovery too, or if it starts in a blackout beside peers with empty disks. The rows since the restore go to the trash, with [the alarm](3009-status-hid-the-alarm.md) if the clocks allow.
Over four disks have then gone back, and they hold no trace of what followed the copies. To them the late peer is the winner of a `recover` that they have yet to hear of, whom they must follow. The safest default is the checks above, which stay.

**An attempt to refute it.** A second reader tried the rule that ended [1780](1780-restore-on-a-later-directory.md), which follows only what five logs have. Without the command it would also overrule every real `recover` whose log is still on under five peers,
and give up the commits that only one disk has after four have gone back. Those are faults that the cluster promises to survive, and they send the same bytes. The argument stands.

**Tests.** `recovery/test_interrupted_recover_then_restore.py`, with the command and without. Without it also `recovery/test_paused_leader_of_an_undone_recover.py`, and the cases `after_a_recover` and `both` in `test_later_voters_after_a_restore.py`.
