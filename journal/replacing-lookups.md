# Replacing a look-up table

**The problem.** A look-up table could only be appended to. Correcting a switch's site counted its traffic twice. Making the table anew took its views
along, left a time in which joins matched nothing, and broke every pinned snapshot. A routing table changes daily, and is too large for one append.

## Where the old rows stay

These were weighed on paper. Only the last was built.

| option | against it |
| --- | --- |
| A hidden column with each row's generation | Every reader must filter by it, old generations count towards the size, and stripes mix generations, so none can be deleted |
| One table id, whose stripes are each visible for a range of snapshots | Appends are visible at their commits. Hiding those of an unfinished load changes the rule that every route and `recover` rely on |
| Move the new stripes to the old id | Fragments on disk name their table |
| **Load another table, the *draft*, and give it the name in one change** | Views name tables by id, and producers belong to an id |

With the last, no stripe changes, and appends, repair and `load`'s checks needed no code. The old table goes to the trash, which already repairs, lists, restores and purges.
A query may read a replaced table there. Views, and their former texts, are pointed at the new id. At an old snapshot the binder asks for the id of the
old table's *heir*, so a view still hides the columns that were added after it.

## Smaller choices

- **One draft for each table, under a reserved name.** Random names would let two loads run at once, but a load that was killed would leave 30 MB for ever. Now the next draft drops it.
- **The change names the draft's id.** A request that is late or repeated finds it gone, so this needs no ticket.
- **It may name the number of rows,** and `load` does. Otherwise a `recover` between the last append and the change could put half a table in place.
- **30 versions outlast the trash's day.** With only the day, a snapshot that was pinned yesterday would fail. With no limit, an hourly routing table would take tens of GB a year.
- **A draft gets no labels.** 30 versions of one column with 2,048 labels would take about 11 of the 16 MiB that all tables share (computed).
- **No `PUT` of a whole body.** A copy of it that arrived late would undo a newer replacement.

## What was wrong at first

Old snapshots got "made or replaced after this snapshot", though the planner had found the old table. The check of dates took every name that was no view for unknown, and
compared the snapshot with the newest table of that name. That had been right while a name had only one readable table.

## Not tested

The simulation and the promise check do not replace tables. Nor was a `recover` run whose lost end holds a replacement, or a cluster of several cells.
