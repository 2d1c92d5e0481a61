# 1765. After a blackout, a drain waits beside a dead voter

**Open.** Found by a review of [doubt without a timer](../clearance.md).

**Cause.** A peer keeps the pieces that a blackout has cut short until every voter of before has vouched or been removed, and its drain waits for those pieces. The same goes for a dead member of the pieces' group ([2101](2101-pieces-dropped-while-the-last-receipt-was-off.md)), which the change below would have to wait for too. Version 3 gave up after the trash's period.

**Tried and undone.** A peer that was being drained had its pieces [sorted](../sorting.md) without the vouching. That went when the sorting was taken back.

**Left to try.** Now that five members sync a [receipt](../receipts.md) of each acknowledged append, a drain need not wait for the voters. It could pass over the loose pieces once ten of their group have looked through their receipts, which `seek_vouching` already asks.
Pieces from before version 4 must still wait. The price is a commit that only the absent voter remembers, and whose receipts are all lost or were never sent: five drains would take it.
`test_pieces_outlast_the_absence_of_the_only_voters_that_remember_them` demands that the drain waits in just that case, so the change gives up something that is tested today. It was not built.

**Meanwhile.** Start that voter, or `remove` it.

**Test.** `test_a_drain_ends_beside_a_dead_voter` in `recovery/test_doubt_without_a_time_limit.py`.
