# 171. A parameter that was written twice had two types

**Fixed.**

With `$1` sent as text and without a type, `SELECT sum(n * $1::NUMERIC), sum(i / $1)` truncated the quotients, where PostgreSQL does not.

Unless the client had the statement described, each `$1` became a string in quotes by itself, and took the type of what it met.

Such a parameter is now given the type that describing finds, wherever it stands.

A statement that has one is bound twice, and reads the catalog twice.

Test: `test_a_parameter_without_a_type_has_one_wherever_it_stands` in `test_sql_against_postgres.py`.
