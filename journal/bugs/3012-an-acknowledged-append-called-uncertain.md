# 3012. One emptied disk makes an acknowledged append uncertain

**Fixed.** Found by an independent review of the known issues. The writer's disk was emptied after a blackout, and `recover` put its acknowledged append among the uncertain rows, 3 times of 4.

**Cause.** Only the writer had synced a receipt.

**Fix.** Five members sync a [receipt](../receipts.md) before the client is answered, which was built for [1020](1020-commits-that-five-voters-forgot.md) and has its cost. Two tests that had been changed to spare the writer spare it no longer.

**Test.** `test_an_append_is_not_uncertain_though_its_writers_disk_is_emptied` in `recovery/test_receipts_before_the_answer.py`.
