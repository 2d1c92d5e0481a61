# 461. A second `recover` can go on from the end that the first gave up

**Fixed.**

**How it showed.** Found by a tester of the core. A peer became a voter in the end that `recover` gave up, and was off during that recovery. The members deleted the rows of that end.
Later all the new voters lost their logs, that peer was started, and a second `recover` took its log. The deleted stripe was listed again, and queries that reach it got `range_unavailable` for good.
No answer was wrong, and no kept row was deleted. That breaks promise 52.

**Cause.** The longest log is replayed as far as it was committed (`catalog/src/recovery/recover.rs`). The peers' disks show that there has been a recovery since, but not where it cut.

**Fix.** Every peer notes the last entry that each recovery kept, and a later recovery cuts a log there if the log has that very entry. An entry is named with the process that wrote it,
so a cluster that was put back to older copies is not cut by the note of a peer that was not.

The log's checkpoint may be past the cut already, as a new voter's is. The later appends are then taken out of the state, with their producers' sequences and the rollups' builds (`State::cut_back`).
A stripe that was open at the cut and sealed later has lost the digest of its kept part, so the note also names those stripes. Other changes of the lost end stay.

**Limits.** If no peer of a cell answers with a note, such a stripe of that cell keeps its given-up appends, which are readable.

**Tests.** `test_second_recover.py`, `tests/recovery/test_recover_twice.py`, and `a_checkpoint_from_a_lost_end_is_cut_back_to_the_stripes_that_were_kept`.
