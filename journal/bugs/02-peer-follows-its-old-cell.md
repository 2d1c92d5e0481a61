# 02. A peer that is removed and restarted follows its old cell

**Fixed.**

A removed peer that started again within a second was dealt into another cell, and went on following its old one. As a relay it had one cell
counted twice and another not at all. As a member it acknowledged pieces and then dropped them. `recover` did the same by undoing a removal.

A peer learnt its cell once, from a seed whose view could be old, and nothing compared that with the catalog. Rounds and status surveys named no cell,
and a stripe or group that was not in the view was taken for one that is gone.

The feed now follows the cell that its newest view lists the peer in, and fetches a whole view when that changes. A view speaks only for its own
cell: rounds and surveys name theirs and are refused by a peer that follows another, and no piece or fragment is dropped by another cell's view.
What a peer still has of a cell that it has left is handed over and freed by that cell's view (`peer/src/upkeep/strays.rs`).

Three messages carry a cell's number. A peer that has another cell's fragments fetches that cell's view from a voter every 5 s until they are gone.

Tests: `test_peer_that_changes_cell.py`, `test_removed_peer_returns.py`, and in `test_after_recover.py` the rows that are handed back.

**Attacked.** Run on two cells under appends. A peer was removed while it was frozen, or dead, and joined the other cell, where it became a member. Once it was then given back its old cell's
disk. After four more losses every row was there. One of [the storms](../deleting.md#storms) had two cells, too.
