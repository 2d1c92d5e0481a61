# 78. Documented statements are refused

**Fixed.**

Most got `bad_sql` and a message of DataFusion's, though nothing was wrong with them.

| what was refused | the cause | now |
| --- | --- | --- |
| `GROUP BY` a subquery that finds no row, or a bare `NULL` | The groups' columns had DataFusion's nullability, and a boolean does not cast to its type for NULL | They may always be NULL, and such a column is made anew |
| A subquery of a look-up table under `BETWEEN` | Its two copies were joined under the same names | The second gets names of its own |
| `SELECT log.k ... USING (k) GROUP BY k` | The key was a `coalesce` | It is the side's column (bug 33) |
| `k <> 0 AND x = 10 / k` in a join or under `EXISTS` | The key was computed before its guard, also in joins over the aggregate | A key that can fail is NULL where the tests of its own side fail |
| `CASE` guarding the key into a look-up table of over 1 MiB | The test of which part a row belongs to computed the key for every row | Rows whose key fails belong to the last part, where the query's own guards apply |
| A join to a look-up table of over a million rows | The limit of an answer held for all that the root computes | On the way to an answer there may be 16,777,216 rows, in the same 128 MiB. The join's index takes half the memory, and one of over a million entries is sent in parts |
| 50 or more `ELSE CASE` | The parser recursed | The chain is read in a loop |
| `1e4` as an argument, and `-rank() OVER (...)` | A call was typed before the literal or the rank had one of our types | Both have one from the start |
| A window ordered by an interval, a time of day or an address | DataFusion has no `RANGE` of these | It runs as the equal `GROUPS` frame |

A key is guarded by the tests of its own side. One that only a test of both sides would guard, as in `s.id = log.k AND s.x = 10 / log.k`, is still computed for every row, as it is in PostgreSQL's joins by hashing.

With the default memory, a full look-up table of 4.19 million integers was joined in 2 s. A join that also keeps its unmatched rows got `overloaded`.

Jobs have a new operation, `OrNull`, so the wire's format has changed. It finds the rows to blame by halving a batch, which is slow if many keys fail and they do not come from one coded column.

`test_what_is_documented_is_answered`, `test_case_guards_a_subquery_of_a_large_lookup_table` and `test_a_lookup_table_well_within_its_limit_can_be_joined` in `test_sql_against_postgres.py` show it.

**Attacked.** With guards in outer joins, in `WHERE` and under `NOT EXISTS`, and with operators after an inner `CASE`. All were answered rightly. A join of more rows than its root can hold is now
`overloaded`, where it was `too_large`: see bug 120.
