# 1746. A writer with a slow or failing disk answered before any peer had a receipt

**Fixed.** An independent tester found this by reading. The answer waited 100 ms for the writer's [receipt](../receipts.md), and not at all after a slow or failed write. If all peers were killed just then, the acknowledged append came back as uncertain. A crowded machine was slow enough.

**Cause.** A timer decided whether there was a receipt. Waiting without one would let a stuck disk hold up appends that need nothing else of it.

**Fix.** After a failure or 100 ms, the writer asks five members to write the receipt, and answers once it or one of them has. The timer now decides only when those messages are sent. If none of the five can, the append is acknowledged all the same, since it is committed.

A writer also forgot its receipts after three minutes while the catalog was down, when no member could hear of the commits. It now forgets none until the catalog answers. No test waits that long.

**Tests.** `test_a_member_writes_the_receipt_of_a_writer_that_cannot` in `recovery/test_uncertain_rows.py`.
