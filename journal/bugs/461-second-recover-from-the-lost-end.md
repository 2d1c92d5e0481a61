# 461. A second `recover` can go on from the end that the first gave up

**Open.**

**How it showed.** Found by a tester of the core. A peer became a voter in the end that `recover` gave up, and was off during that recovery. The members deleted the rows of that end.
Later all the new voters lost their logs, that peer was started, and a second `recover` took its log. The deleted stripe was listed again, and queries that reach it got `range_unavailable` for good.
No answer was wrong, and no kept row was deleted. That breaks promise 52.

**Cause.** The longest log is replayed as far as it was committed (`catalog/src/voter/overrule.rs`). The peers' disks show that there has been a recovery since, but not where it cut.

**Why it is open.** No fix was tried. Every peer could note the spans that were given up, and the replay could stop before the first. But after the cluster has been put back to copies from before a recovery, its log uses those snapshots again.
The note of one peer that was not put back would then make `recover` give up acknowledged rows, which is worse. So a note would have to name the history that it is about, as those of [426](426-expired-in-the-lost-end.md) do.

**Tests.** `test_second_recover.py`, which is expected to fail.
