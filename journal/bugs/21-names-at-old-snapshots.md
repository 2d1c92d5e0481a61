# 21. Names are bound in the newest catalog, whatever the snapshot

**Partly fixed.**

After `DROP` and `CREATE`, or `CREATE OR REPLACE VIEW`, an old snapshot silently gave another answer. A query that named no snapshot could get no rows, at a snapshot from before the `DROP`.
`ADD COLUMN` did the same to `*`, `NATURAL JOIN` and bare names.

The planner was always shown the peer's newest view of the catalog, which did not record when anything in it was made.

The catalog now dates each table, view and added column (`records::dates`), and `peer::names` checks what the planner was told against those dates.

- A table is `unknown_table` at any snapshot before it was made.
- A view that is replaced or dropped is kept with the snapshots that had it, and each name is looked up at the query's snapshot, in a view's text too.
- A new view may still be read at older snapshots, as documented, but not before the texts and tables that it was bound to. For that the voters remember when the last 1,024 names were given up,
  and take any other name to have been in use until the newest that they forgot.
- Later columns are hidden. If the statement cannot be planned without them, they are shown one by one in the order in which they came, so an added column is still NULL at every snapshot.
- A query that names no snapshot, and whose view has a definition newer than the snapshot that it read, moves on to that definition's snapshot. It first has the voters confirm it, or a later query could get an earlier one.

The system tables were mended later, as [bug 230](230-system-tables-at-old-snapshots.md).

Every peer keeps up to 2 MiB of former views. Those that read a dropped table no longer count, and beyond that size the oldest go, whose snapshots then get `unknown_table`. A query that races with DDL reads the snapshot twice, and one that needs a column newer than its snapshot is planned once more for each column up to that.
The catalog's state and its feed have new fields.

`test_old_snapshots_and_ddl.py`, `test_remade_table_race.py`, `test_repeatable_read_does_not_count_nothing_when_its_table_is_made_anew` and the scenario `remade-tables` show it.

Ten replacements of one view of 300 KB used to cost every other view its former texts. A name that has over half of the room now gives up its own oldest texts first
(`test_a_snapshot_keeps_its_view_however_often_another_is_replaced`).

**Left.** The bound is still less than promise 18, by which a snapshot is answered while its rows are retained. Ten different views of 300 KB that are dropped push out the rest, and a view's own texts have no more room than before.
The system tables are then refused at those snapshots too. `test_a_snapshot_keeps_its_view_however_many_others_are_dropped` is expected to fail.

No bound in memory can keep that promise, since the rows may never expire and each text is as long as its author likes. Refusing DDL once the room is full would keep it, but then no view could be replaced or dropped again
until its table was. Otherwise the texts would have to go to the peers' disks, coded and repaired like rows, and be fetched while a query is planned. That has not been built.
A hidden table of texts would do only if the catalog forgot no text before that table had it. Dropping a view would then fail whenever appends do, and backups and `recover` would have to carry the table.
Giving up the largest texts first would pass the test, but was not done: the system tables are refused before the *newest* text that is forgotten, so they would lose more snapshots than now.

**Attacked.** Twenty statements were asked again at an old snapshot after columns, tables and views had come and gone: stars, natural joins, aliases, unions, CTEs and views over them.
One answer changed. A table could be called `pg_type`, and once it was dropped the name stood for the system table. A table or a view is now refused such a name
(`test_no_name_is_taken_that_a_drop_would_give_back_to_a_system_table`). One that has it already is still read.

That fix first kept no old texts, and so refused the old snapshots of a replaced view. `test_each_snapshot_keeps_the_views_that_it_had` shows that they are answered, and the promise check's judge no longer excuses the refusal.

The former views were then attacked. Three clients ran some 2,500 random statements of DDL on views over views, tables and columns, while three asked at 5,000 pairs of a view and a snapshot, again and again.
No answer changed, and in the runs that dropped no table none turned into a refusal. A `REPEATABLE READ` session kept its views. Past the 2 MiB, old snapshots were refused, whatever had the name by then.
One hole was found. A view that `recover` gave up had answered at kept snapshots, and a new one of that name then answered there otherwise. A view that is made after a recovery therefore
reaches back only to that recovery (`test_a_new_view_does_not_answer_for_one_that_was_given_up`).

**What is left.** An old snapshot of a view that has since been replaced or dropped gets `unknown_table`. That takes 2 MiB of former texts of any views, which is some thousands of usual ones; one view takes at most half of that from the others. The system tables at such a snapshot fail too, and also after 1 MiB of dropped tables' definitions. **Meanwhile.** Ask the tables themselves. No answer is wrong.
