# Retention

Since this was written, the 30 seconds between the two steps have become a day, and a horizon can go back: see [trash.md](trash.md).

## The problem

Nothing was ever deleted, and a switch has a small disk. Deleting is easy. Keeping every answer exact meanwhile is not:

- A stripe holds rows of many times, since they come late. Which rows share a stripe is chance.
- A rollup's build adds up many stripes, and a stripe cannot be taken out of it again.
- An answer at a snapshot must never change, and queries, repairs and builds are under way all the time.
- The voters may not read a clock, and no one clock can be believed.

## What expires: stripes or times

| | |
| --- | --- |
| whole stripes, once their newest row is old | The answer has whichever old rows happen to sit beside new ones, so no client can check it. A build goes on counting a deleted stripe, so each deletion must rebuild it from rows, or the rollup and the raw routes disagree |
| whole stripes, by when they were appended | The same two faults, and a load of last year's logs stays for a full period |
| **a horizon: a time before which no query sees a row** | chosen. It is one more bound on the time, which every route and every rollup obeyed already. Deleting is then only freeing room, and can be late, partial or repeated |

The horizon moves by days or hours, so that it falls between zones and buckets, and a query with no window of its own has no edge to scan.

Its price is rows with no time, which fail every bound. Letting them expire at once would lose acknowledged rows, and refusing a retention on
a nullable column would refuse most plain tables. So they never expire, and a relay that has any asks for them separately.

A stripe goes only when its last row has, so one row dated 2099 in each would keep them all. The writer therefore marks an append that has such rows,
or rows with no time, and the catalog puts those into stripes of their own.

## Two steps

`Expire` moves the horizon, and the catalog notes from which snapshot. Thirty seconds later `DeleteExpired` raises the *floor* to it, and names the stripes
under that. With one step, every query in flight at midnight would have failed or begun again. With two, only one that outlasts the default timeout does.

The catalog forgets the horizons under the floor, so its record does not grow. A snapshot whose horizon is forgotten can be answered only if
no row that it saw is under the floor. The earliest time of any row that has expired decides that, with the ranges of snapshots that saw such a row.
For those, each commit says at which times it has rows
([bug 79](bugs/79-retained-snapshot-refused.md)).

## What is in flight

| | what keeps it right |
| --- | --- |
| a relay whose view is newer than the root's | The relay takes the horizon from the view that names its stripes. Had the root applied it, a relay would have left out deleted stripes without a word |
| a task whose stripe is deleted | Members answer only for stripes named by digest. The root then asks the catalog, and either repeats the round or names the range |
| a repair or a move | Its report is refused, and the member discards what it made, as after `DROP TABLE` |
| a former holder who asks for columns | The catalog no longer knows which slot it had, so it is refused, and not taken for an outsider (invariant 1) |
| a new build whose stripe is deleted | The catalog refuses it. A merge may list deleted stripes, since their cells are under the floor |
| a commit that is delivered twice | If its stripe may have been deleted since, its outcome is "unknown", and not "refused" |
| `recover`, which may take the floor back | A trim that was worked out under a lost floor would lack live cells. Each change of a chain names the snapshot that it saw, and is refused if that is lost |

## Rollups

Members trim a build as they merge them: each alone, by keeping some buckets. That happens when a quarter of its stripes are gone, so at most
a third more is stored than is needed, and a cell is rewritten about four times. Keys cannot go, because later builds use their numbers. So a chain
that has been trimmed and runs out of keys starts afresh from the live stripes, where another would be abandoned.

A change of a chain used to be guarded by the id of its last build. Trimming changes the first and leaves the last, so the guard is now a digest of all.

## Clocks

| | |
| --- | --- |
| the leader's or the detector's clock | one wrong clock deletes everything |
| the newest time in the rows | so does one wrong switch |
| **the time that over half of a cell's machines have reached** | chosen. Clocks ride on the heartbeats' answers, so it costs no message |

The first version counted all of a cell's machines. Then those that are lost for good would in the end stop all expiry, so it counted the live ones. That was wrong: see
[bug 5](bugs/05-wrong-clocks-and-an-outage.md). It counts all again, and at least two.

## Tests

`simulate --alter` runs the usual faults while an operator changes the retention, with up to six clocks years wrong and the horizon moving every
second. The truth for an answer uses the earliest horizon that any answer at that snapshot or a later one gave. So an old snapshot that quietly used a newer horizon is caught.
In the end everything must expire, and no disk may keep a fragment or a rollup.
