# 01. One bad disk and four paused voters lost commits

**Fixed.**

**How it showed.** Four of nine voters missed 20 commits. Four others were then paused, and the ninth restarted with an old disk, or one flipped bit in
its log. After 10 s it went on with the four that knew nothing, and 1 of 21 acknowledged rows was left. Peers that had run throughout laid the new
changes on their old views, answered wrongly and panicked.

**The cause.** Two majorities of nine may share one voter. Let a commit be on q of n voters, let a survey need r, and let s disks be old unseen. Safety
needs q + r - n > s, and going on with four dead needs q and r of at most n - 4. So n is at least 9 + s.

**The fix.**

- There are 13 voters, and a commit, a pre-vote, an election, a survey and a fence each need 9 (`voter/quorum.rs`). A read of the latest snapshot needs 7,
  since marks are in memory and disks play no part in it.
- A leader that cannot commit falls silent by turns. Otherwise 4 to 7 followers that hear it would keep the rest from electing another.
- `recover` tries a commit, not a read, before it says that it is not needed. Status has `catalog.writable`, which its exit code and an alert follow.
- A log that is missing, or damaged before its last sync, counts as an empty disk. So five such are refused, and not taken for sound. To tell rot from a
  torn write, the first write after each sync notes that all before it was synced.
- Views and changes say which leader wrote which entries. Past four bad disks, a peer whose view has another history takes no more changes, tells the
  voters, and starts afresh in the same process (`feed/fork.rs`). A new view alone would not do, since its caches go by ids that were given out again.
  It checks every update and every snapshot that it reads. Until one of those comes, within seconds, it may still do its part of another peer's query.

**What it costs.** A lone small append waited about 7 ms, not 5.5, for 15 to 30% more CPU; with 8 writers, 20 ms either way. Those are medians from a
prototype on one busy machine, and their ranges overlap. Past four losses commits stop sooner, since five voters of 13 are hit sooner than five of 9: with a
tenth of all peers out the chance is 0.6%, not 0.1%, and with three tenths 35%, not 10%. After an even split one side could always commit, and now one
time in four. With fewer than 13 peers alive the catalog is never robust. One voter to a machine takes 13 machines, and the first seed must list 13.
Five damaged logs now need `recover`. The log has a new kind of record, and the survey's and the feed's messages have changed.

**Tests.** `test_bad_disks_and_paused_voters.py`, `test_availability_of_the_catalog.py`, `test_recover.py`, `test_watching.py`, `crates/catalog/tests/faults.rs`,
and the [model](../voters.md#the-model). In the simulation, `nemesis/old_logs.rs` has a script for each of the planted bugs `old-voter-votes` and `no-fence`.
Each must lose rows that a client was promised or shown. The first goes past four old logs, on purpose: within four, a voter that merely resumes has caught up by the time that status calls it sound.

**Attacked.** Seven changes of leader by pauses and kills in two cells, a pause of all peers, two recoveries in a row, and nine given-up voters started again: no peer was taken
for forked. A peer whose binary had been replaced ended where it should have started afresh. That is mended, and the test now replaces it. The simulation catches both
planted bugs. The quorums and the damaged logs were read only.
