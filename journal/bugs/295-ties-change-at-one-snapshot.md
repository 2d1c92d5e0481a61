# 295. Rows that tie change from one asking of a snapshot to the next

**Fixed.**

**How it showed.** Found by a tester of the clients. `GROUP BY k ORDER BY count(*) DESC LIMIT 3` gave 25 different sets of rows in 28 askings of one snapshot. So did a `LIMIT` with no order, `row_number()` and `DISTINCT ON`.
Pages with `OFFSET` repeated some groups and missed others. SQL allows each of those answers, but an answer at a snapshot is promised never to change.

**Cause.** Groups left the aggregation in the order in which the peers' replies were merged, and the root cut ties in that order. [29](29-cte-over-a-join.md) mended this only within one statement.
Besides, DataFusion's sort orders ties by how many rows it is given and asked for, which differs from page to page.

**Fix.** Of the groups that tie at a top-k, the root keeps those with the least keys, and it sorts the groups of every aggregation before anything reads them (`aggregate/src/finish/kept.rs`). That includes the rows of look-up tables.
What runs above has one thread, and depends on its input alone. Under a `LIMIT` or an `OFFSET`, a sort leaves ties in the order in which they came (`sql/src/above/stable.rs`).
The peers' rounds already brought every group that ties with the last winner, so no more travel, and the root keeps no more.

**Cost.** One sort of the kept groups at the root, which cannot be stopped halfway. On a busy machine, a count of 1.2 million groups took 0.22 s in place of 0.11 s, and with two keys, one a string, 0.94 s in place of 0.41 s (medians of seven). A top 10 of as many groups that all tie took no longer.
A sort in a plan with a `LIMIT` carries 8 more bytes for each row, and counts as three operators towards the limit on a plan's size.

**Tests.** `test_ties.py`.

**Attacked.** Forty statements paged consistently in two cells. Their rows stayed the same through rollups, three peers dead and one frozen, and their return. A small `memory_mib` was not tried.
