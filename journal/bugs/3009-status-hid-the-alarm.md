# 3009. Lost commits raised no alarm, or one that most peers did not show

**Partly fixed.** An independent tester of the operator's tools had a peer without a vote raise the alarm. At the other 17 peers `catalog.lost_snapshot` was `null`. A review also found that no alarm is raised in the limit 1400.

**Cause.** The alarm was a flag in the process that raised it, and status asked only the voters. So did the metric on which the alert rests, which vanished with that process.

**Fix.** Status and the metric of every peer also go by the catalog's own record of the alarm (`View::alarmed_at`).

**The undone `recover`.** Copies are put back without `restore`, and a peer that was paused in an undone `recover` takes the cluster back to that recovery. The rows since went to the trash, and `lost_snapshot` stayed `null`.
To the other peers that was a `recover` like any other. What differs is the order: they had served after the command.

Each leap of the numbers has its proposer's time, and so has a recovery. A voter now notes the last leap after which the arbiters have confirmed a read. If a recovery lacks that leap and is older, it raises the alarm (`peer::salvage::overruled`).
The note is on its disk, since the peer may also return in a blackout. Only a confirmed read counts: voters that were rightly given up can still commit a leap among themselves.

An identity was sought first. The arbiters that took the claim have forgotten it, and the late peer knows their processes only in its memory, so that would have covered a pause alone. Over four disks have gone back, and nothing but clocks links the two histories.
A wrong clock deletes nothing here. It can raise the alarm after a rightful `recover` whose lost end has a blackout, or miss it.

**What is left.** With wrong clocks, or a restore's number that ran ahead of them, the alarm can be missing. That was read, and not shown. An independent reviewer refuted it as a limit: raise the alarm whenever a recovery lacks a confirmed leap, and compare no times.
That would also raise it after some rightful recoveries, when expiry is held anyway. It has not been tried.

**Cost.** One read and one small file on each voter after each blackout, once version 5 is final.

**Tests.** `recovery/test_alarm_of_a_peer_without_a_vote.py` and `recovery/test_alarm_after_an_undone_recover.py`.
