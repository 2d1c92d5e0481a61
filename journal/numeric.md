# `numeric` as a type

## The problem

With `BIGINT` columns, `sum(drops) / sum(packets)` was 0, where PostgreSQL gives 0.01. A loss alert would never have fired.

That could not be mended alone. A sum of `INT`s is a `bigint` there and must still truncate, and here both sums had one type. And the quotient would have been one more double that had to pass for a `numeric`.
A second type system followed those around: a table of columns' names, `round(x, 400)` and `power(x, 1)` as marks, and arms in a `CASE` that never matched. At run time a double's decimal digits were guessed back from its bits.
Bugs [347](bugs/347-arithmetic-on-epochs.md), [405](bugs/405-arithmetic-on-quotients.md), [440](bugs/440-quotient-in-the-wrong-bucket.md) and [450](bugs/450-case-passes-for-its-first-result.md) each added a case to it, and each left something wrong.

## What was built

**A value.** `expr::Numeric` has up to 1,000 digits and a scale of its own. 128 bits would not do: a quotient has 16 to 20 digits, so the product of two can have 40, and asyncpg sends 0.1 with 55.

**A kind.** A number's type has two halves. Arrow's type says how it is held. `typing::Kind` says what it is in PostgreSQL, and whether it leaves as a `DOUBLE`. The binder types each node as it makes it, from its operands alone,
and a select list writes the kind into its column's field. A small literal is an `int` by kind, though it is held in 64 bits. Otherwise `sum(CASE WHEN c THEN 1 ELSE 0 END) / count(*)` would have begun to keep its fraction.

Expressions with no quotient were meant to be bound to the same `Expr` as before, so that their rollups serve. Comparing the `EXPLAIN` of 2,000 random queries showed 78 that were not:
the former binder rounded a decimal before casting it to an integer. Old definitions now lose that call when they are read.

**Two forms of array.** Outside an expression a numeric is a string whose bytes order as the numbers do, so the code for strings' extremes, keys and look-ups serves unchanged. Between two operations it is 128 bits and a scale.

**Equal values with different scales** are common: `3 / 2.0` has 16 places, and `15000 / 10000.0` has 20. The binder wraps whatever is compared or grouped in `trim_scale`, so every join and `IN` can go on comparing bytes.
Where a key's scale could show, the aggregation also keeps `min(key)`.

**Sums** keep one exact total for each scale. Nothing is aligned for a row, the states add up as rollups need, and the greatest scale is known even after a sliding window has dropped values.

**Exact quantiles** rank the nearest doubles, and then fetch the values behind the doubles found. That is one more scan. Sending all distinct values, as for strings, would have failed on millions of them.

**`floor` and `round(x, 2)`** of a numeric give a plain decimal, since their scale is known. So Grafana's `floor(epoch / 3600) * 3600` is grouped as a word.

## Options that were only reasoned about

| option | why not |
| --- | --- |
| Keep the double, and refuse where an inexact one reaches `floor` or `=` | It refuses `floor(100.0 * a / b)`, and keeps the second type system |
| One fixed scale, in 256 bits | Text and further quotients depend on each value's scale |
| An Arrow type for each kind, such as `Decimal64` for a field of a time | Every literal would need one, and DataFusion computes its own types from them |
| A struct of digits and scale | DataFusion would sort and group it field by field |

## Time for each row

`cargo run --release --example kernels -- 2000000 QUERY`, in nanoseconds, as the least of three runs. The machine was busy, and the first column moved by up to 20% between two such measurements.

| under the aggregate | doubles | numerics, row by row | with loops over batches |
| --- | ---: | ---: | ---: |
| key `floor(extract(epoch FROM ts) / 3600) * 3600` | 136 | 114 | 71 |
| `sum(bytes / 1000.0)` | 26 | 76 | 38 |
| `avg(100.0 * bytes / nullif(packets, 0) - 1)` | 131 | 129 | 62 |
| filter `bytes / 1000.0 > 5` | 21 | 128 | 28 |
| key `round(bytes / 1000000.0, 1)` | 30 | 114 | 36 |
| `approx_quantile(bytes / 1000.0, 0.5)` | 24 | 113 | 47 |
| `stddev(bytes / 1000.0)` | 56 | 206 | 71 |
| key `width_bucket(bytes / 1000.0, 0, 100, 10)` | 198 | 183 | 197 |
| `max(bytes * 8 / 300.0)` | 22 | 150 | 78 |
| `count(DISTINCT bytes / 1000.0)` | 45 | 293 | 215 |
| key `floor(log(2, bytes + 1))` | 29 | 385 | 186 |
| `sum(bytes * 8)`, for comparison | 0.7 | 0.9 | 0.8 |

The first version allocated nothing for a row either. The guess was that it would take 25 ns, and that dividing 128 bits would be most of that. In a profile the division was under 3% of all samples.
The hottest instructions were 32-byte copies of an enum that had just been written in parts. So the rules are now generic over their digits, and a batch is first tried in plain `i128`.
The last column also has a quicker way to write digits, which bears on `max` and `count(DISTINCT)`, and one to convert a logarithm. Those two were not measured apart.

A quotient needs two divisions and about three multiplications, which should be some 10 ns, so there is room left. Extremes and distinct values pay for writing the ordered bytes of every row, and `log(2, x)` for going from a double to digits and back.
A cast to `DOUBLE` avoids both, and so does dividing after the aggregate.

## Where it is still not PostgreSQL's

- `exp`, logarithms and fractional powers are computed in doubles. Exact ones would take series of long numbers for each row.
- A standard deviation keeps 16 digits. PostgreSQL gives it the variance's scale, which from 1e8 up is no places at all, and that would break the interface's 1e-9.
- A choice among plain decimals has one scale: `CASE WHEN c THEN 1.50 ELSE 0 END` is `0.00`. Answers give such a column the type `DECIMAL(p, s)`, which programs rely on.
- `mode` of numerics, and a numeric key of `GROUP BY` that a correlated subquery reads, lose their trailing zeros.

## Old rollups

A stored definition may call `numeric_mul`, or `/` with a `DOUBLE` result. Its sheets hold sums of rounded quotients, so it cannot give today's answers, and its constants have lost their scales, so it cannot be converted into the definition that its SQL now means.
`rollup::retired` makes those keys and measures match no query, and leaves the others in service.

## How it was checked

`tests/numeric/test_numeric_fuzz.py` compares the text of random arithmetic with PostgreSQL's, after 24 kinds of passage through subqueries, joins, set operations and windows.
Its first run found that the two sides of `IN (subquery)` were no longer brought to one type. The fuzzer of scalars found a fractional power of a negative number whose exponent was whole as a double.
Some forty statements were also run on the former program and on this one. That found what no test had: `SELECT *` dropped a column's kind, and a sort of 950,000 sums of quotients ran out of memory.
On those 950,000 groups, queries with means took from 0.9 to 3.5 times as long as before, in one run of each on a busy machine. A mean now takes 16 bytes at the root, and took 8.

## An independent check

Some 170 statements, a grid of 25 values under 43 operations, and 30 statements with parameters from asyncpg and psycopg each ran on PostgreSQL, on the former program and on this one.
The third answer is what made the results quick to read: it tells a new fault from an old difference.

| found | cause | now |
| --- | --- | --- |
| `floor(round(extract(minute FROM ts)) / 100 * 100)` had 58 groups for 60, which was new. `round(sign(sum(drops)) / 2)` was 0 for 1, which was old | A `numeric` that is held as an integer got the integers' overload, which gives a double | It is cast first |
| `SELECT 2 ... GROUP BY ROLLUP (1 + 1)` gave NULL for 2, and `k * (1024 * 1024)` and `k * 1048576` were one key of grouping sets | Constants are now folded before keys are matched | `unsupported`, by `bind::spellings`. An answer would need the unfolded tree beside the typed one |
| `sum(nullif(rtt, 5::BIGINT)) / 7` kept its fraction | `nullif` took the wider kind of two integers | It takes the first |
| `LIKE` took a quotient, `+` took text, and messages said `BinaryView` | DataFusion saw a string of bytes, or no operator | `bad_sql`, naming `NUMERIC` |
| Several changes of type and new refusals had no line in the changelog | | Listed |

Nothing was wrong in 6,000 queries each of `fuzzer` (from seed 620000) and `relational` (621000), 67,965 values of `scalars` (62000), and 4,000 statements of the numeric fuzzer (6200). All four ran before those mends, so none of them found those faults.
Eight rollups and two nested views were made by the former program and opened by this one. The queries gave PostgreSQL's answers on each route, also with the rollups made again and three peers frozen.
The 37 example queries that were tried, from the documents, the benchmark and the dashboard, keep their types.

Left as it is:

- Logarithms are doubles, and that shows under `floor`: `floor(ln(1000.0) / ln(10.0))` is 2, where PostgreSQL has 3. `floor(log(3, 3.0 ^ 34))` was 33, since no double holds that power. A logarithm that is nearly whole is now checked against the exact power.
- `HAVING avg(rtt) < $1` with an infinity from asyncpg used to be answered, and is refused.
- `abs` and `width_bucket` of a sum beyond 64 bits are refused, as they were before.

Each old test that changed is as strict as before, or stricter. One reaches less: under a division, `fuzzer` now casts the argument of each integer sum, and compares a quotient of `BIGINT` sums as a double.
The numeric fuzzer has those quotients without a cast, to the last digit.
