# 1706. A listener that had missed a revert counted flows again

**Fixed.** A test of going back and forth between versions 3 and 4 found it. A connection of 3,000 bytes was stored as 4,000.

**Cause.** Each listener kept the moment at which it saw version 4 become active. One that was away during a revert and the next activation went on by the first, though version 3 had counted since.

**Fix.** The time is in the catalog ([1704](1704-a-new-listener-after-an-upgrade.md)), and each activation moves it on before it is proposed. Until version 4 is final, a listener reads it for each batch that has a final total.

**Tests.** `test_a_listener_that_has_missed_a_revert_counts_nothing_again`.
