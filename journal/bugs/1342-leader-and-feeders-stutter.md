# 1342. Appends get `no_quorum` while the leader and a cell's feeders stutter

**Open.** A tester of scale found it. With the leader and a cell's three feeders paused for 0.6 to 0.9 s again and again, and 30 ms between, 5 to 8% of the cell's appends got `no_quorum`.

**Cause.** Likely, and not proved: a commit needs several turns of a feeder and of the leader, and so outlasts its 5 s. None of the four is silent for long enough to lose its duty.

**Fix.** One was tried. A batch that had waited a second while all feeders stalled went to a voter instead, as reads do. 9 of 151 appends still failed, and so did 4 of 264 with only the feeders stuttering, so it was not kept.

**What is left.** While the leader and a cell's feeders all stutter, some appends get `no_quorum`. **Meanwhile.** Send them again, and stop or drain the peers in `peers.stuttering`.

**Tests.** `tests/partitions/test_leader_and_feeders_stutter.py`.
