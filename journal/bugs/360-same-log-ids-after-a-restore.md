# 360. A peer that runs through a restore misses the fork if the same voter is elected again

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. All peers but one were put back to a cold copy. The one that ran on then counted 0 rows where the others counted 30, at the same
snapshot and for good, or panicked. No alarm was raised. That breaks promises 10 and 54.

**Cause.** Histories were told apart by Raft's ids alone: term, leader and index. Each start from one copy holds its election in the same term. If the same voter wins, different entries get the
same ids, and the peer laid the new history's changes on its old view.

**Fix.** Each batch of proposals now carries the random number that its leader's process drew when it started. Raft's own entries take that of the batch before. With Raft's id it makes an `EntryId`
(`catalog/src/voter/alarm.rs`), and views, marks and the ends of terms hold those. Elections are as they were. A random leap of the term would have touched the bounds on terms that
fences and `recover` rely on.

Three more cases were found by reading, while fixing this:

- A peer whose view was ahead of the new history could start afresh before any voter could tell that its entry was lost. It now sends the ends of its terms too, so they can tell at once.
- A paused voter could take the entries of a leader with the id of its old one for those that it had. It now leaves Raft and copies that leader's log.
- The checks of [333](333-late-voter-after-a-restore.md), for a voter that returns with the lost history, went by Raft's ids too. They now go by the new ones.

**Cost.** Up to 10 bytes more in each batch, mark and call for changes. A whole view has two ends for each of the last 1,024 leaders, not one. The wire and the catalog's files changed.

**Tests.** `crates/catalog/tests/restores.rs`, which arranges that only one voter can win, and those in `voter/alarm.rs`. The paused voter has a test of its comparison only.

**Attacked.** 146 rounds of elections, blackouts and recoveries with at most four bad disks gave no false alarm. But after a blackout, a voter whose lost log ended in exactly the id of the others' kept it, and answered wrongly.
Such a log is now passed over too, which has a test in `restores.rs`. The tester's script then passed.
