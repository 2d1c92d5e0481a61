# 332. Repair does not use the fragments that have arrived in a move

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. `recover` undid the removal of a stripe's member, and four other members had lost their disks with the voters. Ten sound fragments were on living peers,
and the rows stayed `range_unavailable` for good. That breaks promise 52.

**Cause.** The tenth fragment was at the removed member's successor, in the group that the stripe was moving to. Repair read only the group that it was moving from, which had nine. And the move waited for the four repairs.

**Fix.** A repair that fails in the old group tries the new one, if anything has arrived there (`peer/src/upkeep/perform.rs`). Queries still read the old group, and are answered once the first of those repairs is done.

**Cost.** None.

**Tests.** `test_repair_during_a_move.py`.
