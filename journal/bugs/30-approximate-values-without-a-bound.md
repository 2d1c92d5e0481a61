# 30. Approximate values come without a bound, and some answers without their snapshot

**Fixed.**

`max(bytes - (SELECT approx_quantile(bytes, 0.9) FROM log))` was given as exact. So was an approximate value that was a key, or was read by a `LATERAL` or a correlated subquery,
by `IN`, `ANY` or `ALL`, or as the step of a series.

The answer of a subquery under an aggregate is written into the job as a constant, and bounds were followed only above the aggregates. There, a column of an enclosing query counted as exact.

`sql::bounds` now follows them through the keys, the arguments and the joins of an aggregate, and each subquery is given the bounds of the queries around it.
As before, a filter on an approximate value does not make the other columns approximate.

On the PostgreSQL port, a query on a log that also read `information_schema` named neither its snapshot nor its bounds, since any statement that named a system table was passed over.
And of two columns of one name, `SHOW shardcount.bounds` kept only the last. Both were mended with the port's other answers.

It costs nothing in a query with no approximate aggregate.

`test_an_approximate_column_has_a_bound` in `test_sql_against_postgres.py`, and `test_an_answer_that_also_reads_the_list_of_tables_names_its_snapshot_and_bounds` in `test_postgres_answers.py`, show it.

**Attacked.** With approximate values in `VALUES`, set operations, `FILTER`, `ROLLUP`, windows, a key of `USING` and nested subqueries. Each such column had a bound.
