# 1085. After `recover`, purged rows count as lost

**Partly fixed.** Found by a review of the project's documents, and by an independent tester of the operator's tools. A table that was dropped and purged in the lost end came back unreadable.

**Cause.** A recovery asked only about the tables in the trash.

**Fix.** It asks about those in use too, and drops them with their views. A floor is repeated for a table in the trash too.
An independent tester found that this dropped a look-up table and its views, if a replaced version had been purged. So peers note the names of look-up tables too, and one is dropped only if its name is gone.

The rest has no safe fix. Each member notes a purge before it deletes, so with under five notes over four peers are silent or have lost files. One later disk after a restore gives the same answers, and there the silent peers have the rows.
A replaced look-up table whose kept version was purged must keep its views, and has no right answer to give.

**Cost.** A small file on each peer, written with the note when the names have changed.

**What is left.** After `recover`, rows that were purged in the lost end count as unreadable, if under five answering peers have noted the purge, or if they are a replaced look-up table's. **Meanwhile.** Purge them again, or replace the table.

**Tests.** `recovery/test_what_recover_leaves.py`, `recovery/test_recover_drops_what_nobody_dropped.py` and `recovery/test_purged_rows_count_as_lost.py`. `test_one_peers_note_of_the_floors_is_enough` shows the rest.
