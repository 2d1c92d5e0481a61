# 347. Arithmetic on epochs is slightly off

**Fixed.**

**How it showed.** Found by a tester of the clients. `extract(epoch FROM b) - extract(epoch FROM a) >= 0.2` misses rows of exactly 200 ms, and `floor` of such a difference times 1,000 is one too low in half of the rows.
`extract(epoch FROM b - a)` has no such error of an epoch.

**Cause.** `epoch`, `second` and `millisecond` were doubles, and are `numeric` in PostgreSQL. An epoch was off by up to 1e-7, which a subtraction lays bare.

**Tried, and undone.** A sum, difference or product of these fields with integers and constants was rounded to the six places that it can have (ef7f29e).

**Why it was undone.** The rounding did not reach a field that had passed through an aggregate, a subquery or a function such as `coalesce`. So two spellings of one duration, which had had the same error, were no longer equal:
a row was not found by its own maximum, and a `UNION` of 200 durations with themselves had 399. In one run on a busy machine it also took four times as long.

**Fix.** `extract` gives these fields as decimals, of timestamps, intervals and times alike. `date_part` still gives doubles. Four things keep working what worked with doubles:

- A quotient of decimals is rounded once, so `floor(epoch * 1000 / 10)` is not one too low.
- An exact quantile of a wide decimal ranks the values of up to 18 digits where they lie, and brings only the others to the root. It used to bring all.
- A product of two values that are both made from these fields is a `DOUBLE`, since a sum of squares of epochs would pass 38 digits.
- A driver that asks is told that a parameter beside such a value is a `DOUBLE`. For a `NUMERIC`, asyncpg would send 0.1 with 55 digits.

So those products and parameters, like all quotients and means, still have a double's precision.

**Checked.** 2,965 generated statements ran before and after, beside PostgreSQL. Those whose answers were far from its own fell from 255 to 8: four of `date_part`, and four slopes of regressions, which take doubles. 34 are newly refused, all of them the comparisons below.

**Attacked.** A tester found two regressions of the fix, and both are mended.

- The mean of 1,001 equal epochs was a little less than that epoch, so its `floor` was a second too low, and `avg(x)` was no longer `sum(x) / count(*)`. A mean was rounded twice: the sum to a double, and then the quotient.
  Means and quotients of integers and decimals now share `expr/src/quotient.rs`, which gives the nearest double, whatever the size of the operands.
- A cast to `NUMERIC` added 18 places to seconds if there was a `/` anywhere in them, even of integers or in a condition. So `sum((seconds * (bytes / 1024))::NUMERIC * price)` was refused. Now only a quotient that gives the value its type counts.

Two refusals of a driver's double are mended too: beside seconds that come from `VALUES`, and in `width_bucket` with seconds as a bound. The tester also showed that the costs were understated. They are corrected below.

**Cost.**

- The answers' type is `DECIMAL`, so in JSON they are strings.
- What needs over 38 digits is now refused, as for any decimal: an epoch that is compared with `1e36`, `1e-30` or `'Infinity'`, or a sum of epochs times a sum of bytes over hundreds of millions of rows. So is `sum(seconds * 0.016666666666666666 * price)`, where the constant is what psycopg2 writes for Python's `1/60`. `date_part` serves there.
- `quantile_disc(extract(epoch FROM ts) * 1000, q)` over three million distinct times is `too_large`, since each has 19 digits. So is that of three million durations once a factor takes them over 18 digits:
  `1e9` (already at 1.5 million), `bytes`, `price * 1000` or `0.0002777777777777778`.
- The keys are wider, so `count(*)` over `GROUP BY extract(epoch FROM ts)` with three million groups is `too_large`.
- A quotient or mean whose divisor has over 21 digits, places included, takes slower arithmetic. This was not measured.
- In one run over three million rows, on a busy machine, ten queries took from 0.6 to 2.2 times the processor time.
- A rollup that was made with one of these fields keeps doubles, and no longer serves `extract`. It does not serve `date_part` either, and never did, so it must be made again. No rollup serves an exact quantile of a key that is a wide decimal.
- The peers have a new function, so the wire's version is 27.

**Tests.** `test_seconds.py`, and in `test_plain_sql.py` the six cases that were expected to fail and the test that two spellings agree.
