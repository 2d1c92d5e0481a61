# 38. A remembered look-up table answers with nine fragments

**Fixed.**

A root that had read a look-up table answered from its memory while five peers were dead. The rows were right, but such a query must fail, as it did at every other root.

A hit in the root's cache asked nobody. It now takes a census of the table's stripes, as a query of a rollup does.

It costs each query one round trip for each look-up table that it reads, before the join can begin. `test_remembered_lookups.py` and the scenario `nine` show it.

**Attacked.** On two cells, with the table in one of them. Five of its holders were frozen, and then killed, and roots in both cells that had read it were asked to count it, join it, and use it under `IN`, `EXISTS` and a view.
All 24 got `range_unavailable`, and with one holder back they answered. While it grew, gained a column, and was dropped and made anew, 2,016 answers at the latest and at older snapshots were right.
