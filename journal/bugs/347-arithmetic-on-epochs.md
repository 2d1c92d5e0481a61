# 347. Arithmetic on epochs is slightly off

**Fixed.**

**How it showed.** Found by a tester of the clients. `extract(epoch FROM b) - extract(epoch FROM a) >= 0.2` misses rows of exactly 200 ms, and `floor` of such a difference times 1,000 is one too low in half of the rows.
`extract(epoch FROM b - a)` has no such error of an epoch.

**Cause.** `epoch`, `second` and `millisecond` were doubles, and are `numeric` in PostgreSQL. An epoch was off by up to 1e-7, which a subtraction lays bare.

**Tried, and undone.** A sum, difference or product of these fields with integers and constants was rounded to the six places that it can have (ef7f29e).

**Attacked.** The rounding did not reach a field that had passed through an aggregate, a subquery or a function such as `coalesce`. So two spellings of one duration, which had had the same error, were no longer equal:
a row was not found by its own maximum, and a `UNION` of 200 durations with themselves had 399. In one run on a busy machine it also took four times as long.

**Fix.** `extract` gives these fields as decimals, of timestamps, intervals and times alike. `date_part` still gives doubles. Four things keep working what worked with doubles:

- A quotient of decimals is rounded once, so `floor(epoch * 1000 / 10)` is not one too low.
- An exact quantile of a wide decimal ranks the values of up to 18 digits where they lie, and brings only the others to the root. It used to bring all.
- A product of two values that are both made from these fields is a `DOUBLE`, since a sum of squares of epochs would pass 38 digits.
- A driver that asks is told that a parameter beside such a value is a `DOUBLE`. For a `NUMERIC`, asyncpg would send 0.1 with 55 digits.

So those products and parameters, like all quotients and means, still have a double's precision.

**Checked.** 2,965 generated statements ran before and after, beside PostgreSQL. Those whose answers were far from its own fell from 255 to 8: four of `date_part`, and four slopes of regressions, which take doubles. 34 are newly refused, all of them the comparisons below.

**Cost.**

- The answers' type is `DECIMAL`, so in JSON they are strings.
- What needs over 38 digits is now refused, as for any decimal: an epoch that is compared with `1e36`, `1e-30` or `'Infinity'`, or a sum of epochs times a sum of bytes over hundreds of millions of rows. `date_part` serves there.
- `quantile_disc(extract(epoch FROM ts) * 1000, q)` over three million distinct times is `too_large`, since each has 19 digits. Durations are not affected.
- In one run over three million rows, on a busy machine, ten queries took from 0.6 to 2.2 times the processor time.
- A rollup that was made with one of these fields keeps doubles, and now serves only `date_part`. No rollup serves an exact quantile of a key that is a wide decimal.
- The peers have a new function, so the wire's version is 27.

**Tests.** `test_seconds.py`, and in `test_plain_sql.py` the six cases that were expected to fail and the test that two spellings agree.
