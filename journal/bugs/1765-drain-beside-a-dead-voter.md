# 1765. After a blackout, a drain waits beside a dead voter

**Open.** Found by a review of [doubt without a timer](../clearance.md).

**Cause.** A peer keeps the pieces that a blackout has cut short until every voter of before has vouched or been removed, and its drain waits for those pieces. Version 3 gave up after the trash's period.

**Tried and undone.** A peer that was being drained had its pieces [sorted](../sorting.md) without the vouching. That went when the sorting was taken back.

**Meanwhile.** Start that voter, or `remove` it.

**Test.** `test_a_drain_ends_beside_a_dead_voter` in `recovery/test_doubt_without_a_time_limit.py`.
