# 405. Arithmetic on quotients of decimals is slightly off

**Fixed.**

**How it showed.** Found by a tester of the clients. `floor(29 / 100.0 * 100)` was 28, `round((1005::NUMERIC / 1000 - 1) * 100)` was 0, and `now::NUMERIC / was - 1 >= threshold` was false at the threshold in a third of the rows. That breaks promise 14.

**Cause.** A mean or a quotient of decimals is a double here, and `numeric` in PostgreSQL. It is the nearest double to the truth, but each further operation added an error, and a subtraction laid that bare.

**Fix.** `+ - * / %` on such values take each operand for the decimal of up to 15 digits to which it is the nearest double, compute exactly, and give the nearest double again (`expr/src/functions/decimals.rs`).
If there is no such decimal, they compute as before. `floor`, `round` and comparisons are unchanged: they now get the right value. For `width_bucket` see [440](440-quotient-in-the-wrong-bucket.md).

A result depends only on the operands' values and on their types in PostgreSQL, which are traced through aggregates, subqueries and functions. So it does not matter where a quotient has been, as it did in the first fix of
[347](347-arithmetic-on-epochs.md). For that reason `a / b - 1` is not rewritten as `(a - b) / b`. Nor does `floor` round to 15 digits first, which would put an hour's last microsecond into the next hour.

**Checked.** 475 generated statements rounded such arithmetic in 200 groups each. The values unlike PostgreSQL's fell from 210 to 24, and none that had been right went wrong.

**Left.**

- `sum` and `avg` of quotients add doubles, so the sum of 0.1 and 0.2 is not 0.3. Their states would have to hold decimals of any scale.
- Quotients that do not end have a double's error, also where the result would end, as in `386 / 3.0 - 383 / 3.0`. PostgreSQL's own are cut after 16 digits or more, so it misses some such edges too.
- A `RANGE` frame adds its distance to such a key as a double, and can miss a row on its very edge. Found by a tester of the clients. Casting the key to `NUMERIC(38, 18)` was tried on 1,000 rows.
  It mended all 53 wrong frames of `k / 1000.0`, but spoiled 25 of `k / 7.0` that had been right, made peers of tiny keys, and refused large ones. So the cast is left to the user, who knows the scale.
- By chance, a decimal's double can be a short binary fraction too, and is then taken for that (see below). So `bytes / 1000.0 / 1000.0 / 1000.0 * 1000000000` was off for 8 of 1,000 values of 15 digits.
  Found by the same tester. Each digit less makes it about ten times rarer. The double does not say which of the two was meant.
- A parameter that is sent as a `DOUBLE` makes the arithmetic that of doubles, as in PostgreSQL. But beside a mean a driver is asked for one here, and for a `NUMERIC` there. Write `$1::NUMERIC`.
- `round(100.0 * a / b, 2) || '%'` gives `100.1%` for `100.10%`, since a double has no scale.

Only a type with a scale for each value would mend these.

**Cost.** On raw rows such arithmetic took about twice the processor time, in one run on a busy machine. `EXPLAIN` shows it as `numeric_mul` and the like. A rollup that was made with it must be made again to serve queries. The peers have five new functions, so the wire's version is 27.

**Tests.** `test_quotients.py`, beside a real PostgreSQL. Six cases are expected to fail.

**Attacked.** Numbers of MiB had been exact, and some were now taken for decimals of 15 digits. The shorter reading is now believed, which has a test.
In 1,511 statements that aimed at exact edges, 6,231 values became PostgreSQL's and 1,433 ceased to be, mostly by chance. Since the operators are now exact and `sum`, `avg`, `power` and `sqrt` are not,
`power(q, 2)` and `q * q` can differ in the last digit, where both used to be equally wrong. So can `avg(q)` and `sum(q) / count(*)`. Arithmetic on `date_part` is also exact now, and that of doubles in PostgreSQL.
The fix was kept, since it mends more, and plainer, statements than it breaks.

**The rest.** A quotient is now a [real `numeric`](../numeric.md), and the functions above are gone. All six cases that were left pass. `tests/numeric` has the tests.
