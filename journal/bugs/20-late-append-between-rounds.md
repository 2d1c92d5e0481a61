# 20. A late append between two rounds drops a measure from a top-k

**Fixed.**

On a healthy cluster, a top-k by hour gave NULL, or a sum that lacked one cell, for a measure that it was not ordered by. It took an append of late rows between its two rounds.

A lead keeps a task's result for the next round, under a name. The name left out `hourly`, which decides how the measures are shared among the task's parts, and which the relay works out anew
in each round from the open stripe as it is then. So the second round asked one part for both measures, and got the kept result that had one.

`Portion::name` now covers `hourly`. It takes the portion and its origin apart by patterns that name every field, so a new field does not compile until somebody has said whether the result depends on it.

It costs such a query a second scan. `test_rounds_and_late_rows.py` shows it.

**Attacked.** Sixteen kinds of query of several rounds (top-k, exact quantiles, distinct counts, paged groups, joins to a growing look-up table, subqueries, rollups) were compared with DuckDB, on 17 peers and on two
cells of 16. Meanwhile late rows were appended, stripes were sealed, moved and expired, a rollup was dropped and made anew, and up to four peers froze or were killed. Of 3,820 answers none was wrong. The same run
gets this bug's wrong answer from the code before the fix. The other keys were read too. That of a rollup's result names its builds and spans, and that of a rebuilt column its stripe's version. One input of a task is in no name:
whether its keys may repeat. Every question joins repeated keys, so either form answers it.
