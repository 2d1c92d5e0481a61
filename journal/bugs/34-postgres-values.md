# 34. The PostgreSQL port had fractions cut off, changed types unannounced, and sent NULs

**Fixed.**

**How it showed.** asyncpg sent 9 for 9.5 in `extract(hour FROM ts) >= $1`, and could not send numbers to most functions, to `sum(n) / $1`
or to `= ANY($1)`. A prepared statement sent a double's bytes to a client that had been told `BIGINT`. psql showed `root\0...` as `root`.

**Cause.** A parameter took the type of its neighbour, which is an integer here for some values that are `numeric` in PostgreSQL. Types were
remembered only if the statement was described, not its portal. Strings were sent as they were.

**Fix.** A parameter's neighbour is traced to where it comes from, through subqueries too, and beside such a value the parameter is a
`DOUBLE`. A function's arguments get their types from its overloads, and the branches of `CASE` and `coalesce` from each other. asyncpg's
question about array types is recursive, so the port recognises it and asks a simpler one. A portal that is not described fails if its types
differ from those of the last that was. An answer with a NUL fails with 22021.

**Cost.** One stored NUL fails every answer over this port that has that string, until the query replaces it. Another version of asyncpg may
ask its question in other words. Where PostgreSQL too says `integer`, as in `n > $1`, asyncpg still cuts fractions off. A few places, such as
`ts - $1` and `FILTER (WHERE $1)`, are still described as text, so asyncpg refuses other values there until they are cast.

**Tests.** `test_postgres_answers.py`.

**Attacked.** Some 80 places of a parameter were described, and none is an integer where PostgreSQL's is not. But one beside a constant below 1, as in `$1 * 0.5`, could not be described at all,
and the factor of an interval was text. Both are mended, with cases in `test_a_fraction_is_not_cut_off_a_parameter`.
