# 1020. The sound pieces of a commit that five voters forgot are deleted

**Fixed.** Found by a review of the project's documents. Five voters got back an older log, and the four that had the commit started late. All 14 pieces were deleted, and the next blackout cleared the alarm.

**Cause.** Members kept the pieces of an unknown append only after a `recover`, and the alarm was only in memory.

**Fix.** The alarm now opens a salvage and holds expiry, as `recover` does (`records::state::forgotten`). Peers keep it on disk until `RESUME EXPIRY`.
That alone would come too late: members dropped the pieces within a second, and the alarm comes only with the late voters. So a peer that starts keeps its loose pieces, and its files of stripes that the catalog lacks,
until the voters of before have vouched for the catalog (`peer::salvage::doubt`). It has those stripes' ids reserved, and keeps their labels beside the ones that get the same numbers.
An independent tester broke that twice. Peers without rows waited only for the present voters, and then vouched to all. And a move let go of a file with a forgotten tail.
The test of that found a third: pieces that were listed as spent were not kept, though a blackout may come between the list and the sealed file, on all members at once.

Each peer also notes the last entry that it has heard of, beside its rows, once a second (`peer::salvage::memory`). It raises the alarm at its start if the catalog lacks that entry. So those who have the pieces need no voter to remember.

In version 4 no time ends that wait, and a receipt or a fragment that the catalog lacks raises the alarm with no voter's help. See [clearance.md](../clearance.md).

**Tried and undone.** Peers waited for the absent voters with no limit, until those had vouched or were removed. That saved the rows on real processes.
But 2 of 16 seeds of `simulate 90 --alter` then failed: in 92 and 102 the disks never became empty. Both pass without that change. The likely cause is a voter that never returns and is never removed, but that was not traced. Version 4 waits without a limit again, and lets a piece go with its table's rows.

**The end of it.** An append was still acknowledged before any receipt of it was synced. If the power failed in between and all its voters forgot, every disk was as if it had never committed.
Putting all such pieces into the trash after each blackout was [built, and taken back](../sorting.md). Now five members sync a [receipt](../receipts.md) before the client is answered, and after a blackout a member keeps its pieces while any of their group is down.

**Cost.** At each start a peer with rows calls the voters, and writes a small file twice. After a blackout from which a voter stays away, the pieces of appends that were cut short stay until it is back or removed, or until their table's rows of that time are purged. An alarm holds expiry. One small write a second on each peer, and a sync on those whose stripes have changed.

Each acknowledgement waits for its receipts.

**Before version 4 is final** there are no receipts, so the old window of a second or two stays.

**A worse form.** An independent review showed that five old logs were enough, since the four sound voters had not synced their note of the commit when the power failed. That failed 4 of 4 times at b1d9199f. The receipts end it too.

**Tests.** `recovery/test_five_old_logs_and_a_power_cut.py`; `recovery/test_commits_that_five_voters_forgot.py`; `recovery/test_doubt_without_a_time_limit.py`; `recovery/test_receipts_before_the_answer.py`; `simulate --deletions` with the seeds 40, 45, 48, 108 and 168.
