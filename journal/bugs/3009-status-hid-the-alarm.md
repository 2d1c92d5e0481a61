# 3009. Lost commits raised no alarm, or one that most peers did not show

**Partly fixed.** An independent tester of the operator's tools had a peer without a vote raise the alarm. At the other 17 peers `catalog.lost_snapshot` was `null`. A review also found that no alarm is raised in the limit 1400.

**Cause.** The alarm was a flag in the process that raised it, and status asked only the voters. So did the metric on which the alert rests, which vanished with that process.

**Fix.** Status and the metric of every peer also go by the catalog's own record of the alarm (`View::alarmed_at`).

**Open.** Copies are put back without `restore`, and a peer that was paused in an undone `recover` takes the cluster back to that recovery. The rows since go to the trash, and status says that expiry is held since a recovery, but `lost_snapshot` stays `null`. To the other peers that is a `recover` like any other. They would have to know that their commits came after the command, and no fix for that has been tried.

**Test.** `recovery/test_alarm_of_a_peer_without_a_vote.py`. The open part: `recovery/test_alarm_after_an_undone_recover.py`.
