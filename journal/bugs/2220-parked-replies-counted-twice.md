# 2220. Parked replies were counted twice after a rollup proved unreadable

**Fixed.**

It was never released. One seed in 80 of the simulation counted 372 rows where there were 363.

A relay scans the stripes that a rollup leaves while it reads the rollup. If too few members have the rollup, it drops that scan and begins another.
The tickets of [parked replies](../heavy-class-on-a-cell.md) were kept for the whole round, so the second scan also fetched those that the first had left.

The tickets now belong to one dispatch, and are dropped with it (`query::relay::merging`). A quarter of the simulation's queries park their replies.
