# 171. A parameter that was written twice had two types

**Fixed.**

With `$1` sent as text and without a type, `SELECT sum(n * $1::NUMERIC), sum(i / $1)` truncated the quotients, where PostgreSQL does not.

Unless the client had the statement described, each `$1` became a string in quotes by itself, and took the type of what it met.

Such a parameter is now given the type that describing finds, wherever it stands.

A statement that has one is bound twice, and reads the catalog twice.

Test: `test_a_parameter_without_a_type_has_one_wherever_it_stands` in `test_sql_against_postgres.py`.

**Attacked.** With some 85 statements that repeat a parameter, beside PostgreSQL and the version before. The fix had brought two bugs. An instant was given the type `TIMESTAMP`, so `AT TIME ZONE` moved it the wrong way:
such a parameter is now described as `TIMESTAMPTZ`, as by PostgreSQL. And `$1::regclass`, `to_regclass($1)` and their like were refused, as they cannot be described without the name: the parameters of such a statement are left as they were sent.
`test_a_repeated_parameter_may_be_an_instant_or_a_name` shows both. Beside a mean, a repeated or described parameter is a `DOUBLE` ([bug 34](34-postgres-values.md)), so an exact half of the result is rounded to the even neighbour.

**The rest.** Since `numeric` became [a type](../numeric.md), a parameter beside a mean is a `NUMERIC`, so a half is rounded away from zero. `tests/numeric` has the tests.
