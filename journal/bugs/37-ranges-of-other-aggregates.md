# 37. `range_unavailable` leaves out the ranges of a query's other aggregates

**Fixed.**

A comparison of two weeks named only one of them, and a join of two aggregated tables only one table. A client that left the named ranges out failed again.

The first aggregate to find a loss ended the query with its own ranges. The others were cancelled, or never begun.

The query now takes a census for every one of its aggregates before it fails, as a round that reads nothing, and the root adds the ranges up. Ranges of different tables are no longer joined.
An aggregate whose subquery could not be answered is judged by its other tests, so it may name more than it would have needed.

It costs a failing query with several aggregates one more round trip for every four of them. `Round` has a new field. `test_lost_ranges.py` shows it.

**Attacked.** With five peers dead, a look-up table was read in a join, under `IN`, under `EXISTS` and above an aggregate. Each error named both tables.
