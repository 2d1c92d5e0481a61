# Look-up tables, joins under the aggregate, and views

Operators ask for bytes by site and by network, and the logs have only numbers. The interface promises tables of up to 16 MiB that
may be read row by row and joined under or over the aggregate, as durable as any other and true to snapshots.

The figures are from 28 peers on one **very busy** machine (load average 100 to 130 on 32 cores), with 4 million rows, 9,000 switches,
9,363 networks and 500,000 subscribers. They are medians of 3 to 7 runs. Compare only figures from the same table.

## Where the rows are kept

| | idle memory | what is new |
| --- | --- | --- |
| in every peer's view of the catalog | up to 16 MiB for each table, on a peer that may use 20 | little, but the feed carries it to 9,000 peers |
| in the voters' state alone | the same, on nine peers | entries of 16 MiB in the log that every commit waits for; a way to fetch them |
| **in stripes, like a log** | none | a size and the snapshot of the last append, in the catalog |

The first two were ruled out on paper. With the third, appends, producers, repair, moves, snapshots and `recover` needed no code. The table is
read as `GROUP BY` every column with a count, so it needed no message either. Its columns all go in one family, beside two empty ones: that allows a
table of one column, and one holder reads a slice by itself. The tests passed on that layout at once, which was not expected.

Reading costs a round: 10 ms for the switches, and 138 ms for the subscribers. So a root keeps what it has read, named by the table's last append,
and then takes 0.9 and 8 ms. The cache makes way for work and is dropped when the peer is idle.

## Joining under the aggregate

**Aggregate first, join at the root, aggregate again.** This takes any condition and any size. But exact quantiles and sketches cannot be
aggregated twice by the operators at the root, and every join key goes there: a join on an address or a time would gather nearly raw rows.

**Send the table to the rows**, which was chosen. A joined column becomes a constant function of the keys (`Op::Lookup`). To everything below
it is one more scalar expression, so every aggregate, route and rollup works unchanged, and only the final groups travel.

| `sum(bytes)` by | join written over the aggregate | under it |
| --- | --- | --- |
| site, from a rollup by switch | 7.3 ms, 102 KB | 8.0 ms, 102 KB |
| site, scanned | 13 ms, 866 KB | 20 ms, 430 KB |
| a subscriber's plan, scanned | 145 ms, 20 MB | 256 ms, 6.3 MB |
| network, by subnet | not tried: every address against every network | 96 ms, 236 KB |

So where both are possible, the join over the aggregate is still the quicker here, and moves two or three times the bytes.

A function has one value, and a row may match several. The table is therefore dealt into layers whose keys or ranges do not overlap, and each layer is a
job. Their replies merge as those of different cells do, so the rounds of top-k and quantiles did not change. The unmatched rows of a right join are one more
reply, made at the root. A real join operator on the peers would scan once whatever the matches. But it changes the number of rows, which the
bitmaps and group numbers between the steps cannot express.

## What was wrong at first

- **A binary search of byte strings was guessed to be cheap beside the scan.** The scanned join by site took 326 ms where the one over the aggregate took 21.
  Dense integer keys now index an array, others are searched by their first eight bytes, and a few strings stay coded. The ratio fell from 15 to 1.5.
- **Large tables were refused**, beyond 4 MiB compressed, because a relay holds a copy of the job for each peer that it sends to. That
  narrowed the promise of 16 MiB. A large job is now split by ranges of the key into parts of 1 MiB, each a scan.
- The fuzzer (`tests/test_lookups_fuzz.py`, 2,400 queries against PostgreSQL) found no wrong answer, but two places where a correlated subquery was refused
  for no reason.

## What is left

Each round sent its maps again. A right join to the 500,000 subscribers asks which of them matched, in many pages, and moved 256 MB. A top 3 by
20 random letters of each moved 713 MB in 4 s. The root peaked at about 220 MiB in those. Peers
now [keep maps by digest](routing-tables.md) and fetch those they lack. The planner never rewrites a join to be over the aggregate, even where it would be quicker or has too many layers.

## Views

The catalog keeps a view's text, and the binder reads it anew for each query. A stored plan would tie the catalog to DataFusion's
version. Text has one flaw: `*` and bare names change their meaning when a table gains a column. PostgreSQL avoids that by storing the
resolved query. Here columns are only ever added at the end, so it is enough to record how many each table had, and to hide the rest.
Dependencies and cycles are checked as the command is applied, so two peers cannot race past them.
