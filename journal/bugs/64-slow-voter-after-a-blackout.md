# 64. One slow voter kept the cluster down after a blackout

**Fixed.**

**How it showed.** All peers restarted with sound disks, and the voter with the highest id had a link of 256 KiB/s. Nothing was served after a minute.

**The cause.** Of equally long logs, every voter copied the one of the highest id, though its own was the same, and tried no other.

**The fix.** A voter takes its own log if that is as long as the best, and otherwise tries each such log in turn. So does `recover`. After a barrier it
tries two followers if the leader's log cannot be had. A voter that alone has the longest log, and has not delivered it for 10 s, counts as silent if
nine others answer. That is as safe as any silence: whatever was committed is on nine disks.

**What it costs.** Nothing as a rule, and most blackouts now copy no log at all. Passing over a voter takes about 20 s.

**Tests.** `test_blackout_with_a_slow_voter.py`.

**Attacked.** Four blackouts of real processes, in which only the slow voters had the longest log: four with links of 128 KiB/s; two such, and two emptied disks; one such, and three dead;
and one whose disk took 3 s to sync. The cluster answered and committed after 21 to 38 s, on a busy machine. The [model](../voters.md#the-model) now lets a voter copy any log that goes far enough, as this fix does.
