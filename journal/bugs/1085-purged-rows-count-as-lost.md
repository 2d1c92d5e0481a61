# 1085. After `recover`, purged rows count as lost

**Partly fixed.** Found by a review of the project's documents, and by an independent tester of the operator's tools. A table that was dropped and purged in the lost end came back unreadable.

**Cause.** A recovery asked only about the tables in the trash.

**Fix.** It asks about those in use too, and drops them with their views. A floor is repeated for a table in the trash too.
An independent tester found that this dropped a look-up table and its views, if a replaced version had been purged. So peers note the names of look-up tables too, and one is dropped only if its name is gone.

A later tester found that a name which had been given to a new table hid the drop. The note now also says which tables the present ones have replaced.

Under five notes do not count, since they may be of a history that a restore has abandoned ([1018](1018-one-later-note.md)). We tried to ask the disks then, and to repeat the deletion if none of its stripes could be read even with the silent members.
That passed the test, and was taken out again, since a tester lost rows by it. The lost end had moved five fragments to peers that were silent. Such peers may even have joined in that end, so no recovery can know that it has asked all holders.

**Why the rest stays.** Three members have deleted and two are dead, or else three have later disks after a restore and two are off. The peers that answer say the same in both, and in the second the rows come back.
A replaced look-up table whose kept version was purged must keep its views, and has no right answer to give: its kept rows are gone, and the later ones were given up. Forgetting its stripes would make it answer as an empty table.

**Cost.** A small file on each peer, written with the note when the look-up tables have changed.

**What is left.** After `recover`, rows that were purged in the lost end count as unreadable if they are a replaced look-up table's, or if under five answering peers have noted the purge. **Meanwhile.** Purge them again, or replace the table.

**Tests.** `recovery/test_what_recover_leaves.py`, `recovery/test_purged_rows_count_as_lost.py`, `recovery/test_purged_lookup_made_again.py` and `recovery/test_gone_while_moved.py`. `test_one_peers_note_of_the_floors_is_enough` and the last of `recovery/test_recover_drops_what_nobody_dropped.py` show the rest.
