# 3040. With 1,000 tables and a day of stripes, starting peers freeze

**Fixed.** An independent tester of the limits found it, at b1d9199f. After a blackout, 14 peers with 48,000 stripes were still down after 375 s. With the same stripes in two tables a start took 2 s of CPU.

**Cause.** `Folded::get` is not told a stripe's table, so it decoded part of a volume of each table until it found the id. `Member::follow` did that for each of the peer's stripes, in one poll of the I/O thread.

**Fix.** A derived index gives the table of each folded id, and the piles of each table (`records::volumes::index`). It packs 256 ids at a time, in as many bits each as their tables need.
A peer also looks at its stripes 4,096 at a time, and answers pings in between. With 15,000 tables and 16,000 stripes, 14 peers on five cores served 13 s after a blackout, in a build with little optimization.
With a year's 400,000 stripes in the catalog, and none of them on any disk, they served after 25 and 44 s, and not within 70 s when they got about one core in all. Status then took from 16 to over 30 s.

The same mistake was looked for wherever work goes by tables or cohorts:

| where | it cost | now |
| --- | --- | --- |
| a fold, a dropped table, a query's stripes without a time | a pass over all tables' piles | only that table's |
| planning moves after a death | a pass over all cohorts for each cohort, at each round | one for each home |
| status, the last resort, and doing without a slow peer | a search for spares for each cohort | one for each placement (`records::by_placement`) |
| an append that waits in a cell without spares | a pass over all cohorts at each look | none |
| status, in a cell of many stripes | a pass over each peer's stripes, and over all that any lacks, on the I/O thread | in turns, and on the pool |
| lining up the repairs of an emptied disk | a look-up of each stripe, again and again | none |
| the reply to a retry | a pass over the table's stripes | only over those that are late enough |

**What was weighed.** Carrying the table with each id would have changed some 60 callers, and a peer's disk names a stripe by its id alone. An index of the volumes' ranges of ids does nothing, since all tables' ids are interleaved.

**Cost.** By the sizes of its types, the index takes under a byte for each folded stripe with a few tables, and about 17 if each neighbour is of another table. No format changes.

**Tests.** `finding_a_folded_stripe_takes_no_longer_among_thousands_of_tables` in `crates/records`, and `volumes/test_start_with_many_tables.py` with `HEAVY_TESTS=1`.
