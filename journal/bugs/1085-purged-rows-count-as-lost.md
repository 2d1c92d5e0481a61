# 1085. After `recover`, purged rows count as lost

**Partly fixed.** Found by a review of the project's documents, and by an independent tester of the operator's tools. A table that was dropped and purged in the lost end came back unreadable.

**Cause.** A recovery asked only about the tables in the trash.

**Fix.** It asks about those in use too, and drops them with their views.

**What is left.** After `recover`, rows that were purged in the lost end count as unreadable, if their table was in the trash at the kept snapshot, or their stripe was open and a peer is gone. **Meanwhile.** Set the retention again, `remove` the peers that are gone, and run `PURGE TRASH`.

**Tests.** `recovery/test_what_recover_leaves.py`. `recovery/test_purged_rows_count_as_lost.py` shows the rest.
