# 2101. Pieces were dropped while the only disk with their receipt was off

**Fixed.** The voters forgot an acknowledged append in a blackout. Four of the five disks with its [receipt](../receipts.md) were emptied, and the fifth started late. Its rows never reached the trash, though that disk was sound.

**Cause.** Members kept their loose pieces only while five of the group were down. But a member that runs need not have the receipt that it once synced.

**Fix.** After a blackout they keep them while any member is down (`peer::salvage::doubt`). Counting the emptied members instead would miss a disk that went back to an older copy, which looks sound.

**Cost.** A dead member now holds the pieces that the blackout cut short in its groups, as a dead voter does. So [a drain can wait](1765-drain-beside-a-dead-voter.md) until it is back or removed.

**Test.** `test_pieces_wait_for_the_last_receipt_when_four_of_the_five_disks_are_emptied` in `recovery/test_receipts_before_the_answer.py`.
