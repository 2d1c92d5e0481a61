# 1020. The sound pieces of a commit that five voters forgot are deleted

**Partly fixed.** Found by a review of the project's documents. Five voters got back an older log, and the four that had the commit started late. All 14 pieces were deleted, and the next blackout cleared the alarm.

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

**Left to try.** An append is acknowledged before any receipt of it is synced. If the power fails in between and all its voters forget, every disk is just as if the power had failed before the commit.
Two fixes remain. After every blackout, all whole appends without a commit could go to the trash as uncertain, with no alarm. Or five members could sync the commit before each acknowledgement.

The first needs a search that no alarm opens, and that must meet more than the present one does:

- It has to end by itself at once, also beside a dead peer. A `Salvage` has no field to say so, and would stay in status for the trash's period after every power cut under load.
- Members must keep their pieces from the vouching until that search is in their view.
- It takes pieces that as few as ten peers have. Four losses before their repair would leave an unreadable stripe, after faults that are promised to leave none.
- It must not bring back the pieces of purged tables, drafts and unfinished tables.

The first was then [built, and taken back](../sorting.md), since it failed the third of those demands.

**Cost.** At each start a peer with rows calls the voters, and writes a small file twice. After a blackout from which a voter stays away, the pieces of appends that were cut short stay until it is back or removed, or until their table's rows of that time are purged. An alarm holds expiry. One small write a second on each peer, and a sync on those whose stripes have changed.

**What is left.** If all nine or more voters that had a commit lose it, and the machines lose power within a second or two of it, its append can be deleted though its pieces are sound. **Meanwhile.** Never put back only `catalog/`. After a blackout, start all voters before you remove or empty any.

**Tests.** `recovery/test_commits_that_five_voters_forgot.py`; `recovery/test_doubt_without_a_time_limit.py`, whose marked test shows what is left; `simulate 40 --deletions` and `simulate 45 --deletions`.
