# 174. More statements that the documents offer were refused

**Fixed.**

| what was refused | the cause |
| --- | --- |
| `x IN ((SELECT ...), 2)` | The parser took the first value for the whole list |
| `x = ANY (VALUES (1), (2))` | It took `VALUES` for a function |
| `floor('2.5')`, and so `floor($1)` with a parameter that has no type | The string was read as an integer, as that overload comes first |
| A fraction of a quantile, or a count of `ntile` or `lag`, in quotes or as such a parameter | It was left a string |
| A parameter as the distance of a frame | DataFusion takes only a literal there |
| `WHERE $1`, if the statement was described | The parameter was taken for a string |
| `trim(FROM s)` | The parser does not know it |

Each is now answered. Eight rarer constructs that got `bad_sql`, such as `AT LOCAL`, get `unsupported`. It costs nothing.

The cases `list-*`, `values-*`, `quoted-*` and `trim-from_alone`, and `test_a_frame_takes_a_parameter`, of `test_sql_against_postgres.py` show them.

**Attacked.** With some 50 statements beside PostgreSQL and the version before. No answer was wrong. `RANGE '86400' PRECEDING` over times, which was a number of seconds, now gets the advice to write an interval.
A subquery could not be called `top` or `sample`, and now can (`name-*`). `FROM ONLY t` and `trim(BOTH FROM a, b)` now get `unsupported` (`only-*`, `trim-list_after_from`).
