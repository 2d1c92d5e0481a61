# 29. A CTE over a join has different rows at each reading

**Fixed.**

A CTE with `ORDER BY count(*) LIMIT 5` over a join, read twice, gave two different sets of five when groups tied. The total of a `ROLLUP` over it was not the sum of its rows.

Each reading is a copy of the plan. Equal aggregations of one query were asked only once, but those with a join went round that, and ties are cut by the order in which replies come.

An aggregation with joins is now shared in the same way. The rows of the joined tables are part of what must be equal.

The root keeps those rows until the query ends. It saves a scan for each further reading.

`test_what_is_written_once_has_one_value` in `test_sql_against_postgres.py` shows it.

**Attacked.** With 15 statements that read a CTE several times over ties: under joins, `IN`, `EXISTS`, set operations, `ROLLUP` and correlated subqueries. One hole was found. If the CTE was sorted and its readers
had the limits, each asked the peers for another number of groups, and `LIMIT 5` and `OFFSET 5` overlapped. The sort of such a CTE now breaks ties by its other columns, which costs comparing them. The case is `sorted_cte`.

That mend was tried on CTEs of two million groups, and with intervals, addresses and `random()` among their columns. None was refused that had been answered, and at most 40% more bytes travelled.
