# 1085. After `recover`, purged rows count as lost

**Partly fixed.** Found by a review of the project's documents, and by an independent tester of the operator's tools. A table that was dropped and purged in the lost end came back unreadable.

**Cause.** A recovery asked only about the tables in the trash.

**Fix.** It asks about those in use too, and drops them with their views. A floor is repeated for a table in the trash too.
An independent tester found that this dropped a look-up table and its views, if a replaced version had been purged. Look-up tables in use are now left alone.

**What is left.** After `recover`, rows that were purged in the lost end count as unreadable, if they are a look-up table's, or if under five answering peers have noted the purge. **Meanwhile.** Drop or purge them again.

**Tests.** `recovery/test_what_recover_leaves.py` and `recovery/test_recover_drops_what_nobody_dropped.py`. `recovery/test_purged_rows_count_as_lost.py` shows the rest.
