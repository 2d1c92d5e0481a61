# 460. `drain` calls a peer spare that has the only copy of another cell's fragment

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A peer was removed, came back on an empty disk in another cell, and took a slot there. `recover` undid all that, and four other members had lost their disks.
The peer was drained, removed and wiped, as the commands said that it could be. It had had the tenth fragment, so the rows were lost. That breaks promises 48 and 52.

**Cause.** Since [390](390-drained-with-the-only-copy.md), a peer that keeps a fragment may go only if no stripe is degraded. But only its own cell was asked.

**Fix.** If it keeps something, its own cell is whole and there has been a recovery, the others are asked too (`peer/src/membership.rs`).

**Cost.** Such a drain surveys every cell each time that it is asked how far it has got. Once there has been a recovery, that of a peer whose disk hangs waits while any stripe of the cluster is degraded,
and that of a silent peer while any is unreadable. Revoking the silent peer ends its wait.

**Tests.** `test_drain_after_a_change_of_cell.py`.

**Attacked.** A tester paused the peer for a few seconds, and its drain ended: a silent peer was judged by the slots that the catalog knew it to have had. After a recovery it may have had any, so every unreadable stripe now counts.
