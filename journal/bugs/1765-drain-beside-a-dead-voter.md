# 1765. After a blackout, a drain waited for ever beside a dead voter

**Fixed.** Found by a review of [doubt without a timer](../clearance.md), before it was released.

**Cause.** A peer kept the pieces that a blackout had cut short until every voter of before had vouched or been removed, and its drain waited for those pieces. Version 3 gave up after the trash's period.

**Fix.** A peer that is being drained has its pieces [sorted](../sorting.md) without the vouching. The whole appends are then in the trash, and leave the peer like any other stripe.

**Test.** `recovery/test_appends_cut_short_by_a_blackout.py`.
