# 1020. The sound pieces of a commit that five voters forgot are deleted

**Open.** Found by a review of the project's documents. Five voters got back an older log, and the four that had the commit started late. All 14 pieces were deleted, and the next blackout cleared the alarm.

**Cause.** Members keep the pieces of an unknown append only after a `recover`, and the alarm is only in memory.

**Fix.** None was tried.

**What is left.** If over four voters go back to older logs, the last appends are deleted though their pieces are sound, and a restart of all peers clears the alarm. **Meanwhile.** Alert on `shardcount_catalog_lost_snapshot`, and send those appends again.

**Tests.** `recovery/test_commits_that_five_voters_forgot.py`.
