# 176. A number in quotes changed how a mean was rounded, and a sum divided

**Fixed.**

`round(avg(bytes) * '3')` took 5164.5 to 5164. `sum(port) / '7'` had a fraction, though `/` truncates on sums of integers. A parameter without a type is read in the same way.

The string took the type of what it met. It then counted as a true `DOUBLE` in the first case, and as a long literal, which is `numeric`, in the second.

Beside a double it no longer decides whether the result is `numeric`. Beside a sum it is a `BIGINT`, as it is without the quotes.

So the sum of a `BIGINT` column is truncated by `/ '7'` as it is by `/ 7`. PostgreSQL keeps the fraction of both.

The cases `quoted-beside_a_mean` and `quoted-divisor_of_a_sum` of `test_sql_against_postgres.py` show it.
