# 33. Rarer kinds of wrong SQL

**Fixed.**

Each of these gave another answer than PostgreSQL, or than the documents.

| what was wrong | the cause | now |
| --- | --- | --- |
| `count(x ORDER BY y)` skipped rows; `ORDER BY 1` in `string_agg` was a position | DataFusion takes the keys for arguments, and a number for a position | An order that means nothing is dropped once its names are bound |
| A `numeric` value was divided or rounded as an integer or a double, and at times the reverse | It was traced back through typed plans, which lose outer columns and folded constants | Each such column is noted by name as it is made. That covers `VALUES`, series, unions, `div` and long literals |
| A correlated subquery lost the order of a sorted subquery | Only a `LIMIT` right above the sort looked for it | The order is carried up to each limit, aggregate and window |
| `string_agg(DISTINCT ...)` and the ties of `first(x ORDER BY y)` over a look-up table | DataFusion's own functions | Sorted, and broken, as over a log |
| `CASE random() ...` and `ROLLUP` evaluated `random()` several times | Both copy an expression or a plan | `CASE` keeps such a subject whole. Under grouping sets it is `unsupported` |
| The key of `USING` was apart from both sides' columns | It was always a `coalesce` | It is the column of a side that is always there |
| A constant that was also a key was NULL in a total wherever it stood | Keys are found by equality | It stays a constant inside other expressions. Selected twice, it is `unsupported` |
| An aggregate of outer columns inside a subquery | The check did not look into subqueries | `unsupported`, as without the subquery |
| `nullif` gave a timestamp a zone | Its arguments were brought to one type | It has the first's type |
| `percentile_disc(5 / 6.0)` was one rank high | A double's last digit was taken for exact | One of over 15 digits is multiplied as a double |
| Literals of 38 digits became doubles; `0b101` was 0 with a name | The point was counted; the tokenizer stops at a letter | `sql::syntax::numbers` reads the first, and refuses the second |
| `trim(LEADING x, y)` trimmed both ends | The parser drops the side | It is kept |
| A rollup by a `DOUBLE` changed `atan2` and `cot` of `-0` | Only texts were thought to tell the zeros apart | A rollup serves only the functions that are listed as unable to |

A correlated subquery over a sorted one numbers that one's rows first. The new refusals are in docs/sql.md.

`test_sql_against_postgres.py` and `test_same_answer.py` show them. The fuzzer in `tests/relational` now writes orders in aggregates, `string_agg(DISTINCT ...)`, `numeric` quotients, and limits over sorted subqueries.

**Attacked.** With some 150 statements beside PostgreSQL, and 3,000 of the fuzzer's. Three holes were found, and mended. A key of `USING` became a side's column though only one of the two was `numeric`, and
was then rounded or divided as the other. `HAVING true` was read as a key that was `true` too. And a subquery beside the rows of a sorted one shuffled them before `string_agg` or `lag` read them; they are now
numbered, and sorted again, which costs that sort. The cases are `*-key_of_using`, `constant_key-having` and `sort_lost_to_a_subquery-*`.

A second attack ran some 550 written statements and 25,000 random ones. Those three mends held, and `random()` and `numeric` had more holes. `random()` was drawn up to three times before `> ANY (subquery)`, once for all outer rows
with equal values in a correlated subquery, and once for two equal aggregates. `gcd`, `lcm` and `log(b, x)` lost their `numeric`, and a cast of an epoch to a decimal lost its last digit.
The cases are `random_twice-any`, `random_once-*`, `numeric_lost-gcd_and_log` and `numeric_lost-last_digit_of_an_epoch`. A correlated subquery with `random()` now runs once for each outer row.

A third attack found that the mend for epochs had a price. A quotient that was cast to `NUMERIC` was no longer rounded to 15 digits, so `trunc((share * 100)::NUMERIC)` gave 28 for 0.29. Further digits are now kept only
from a billion up, by `round(x, places)` too (`numeric_noisy-*`).
