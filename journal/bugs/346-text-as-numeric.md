# 346. Text that was cast to `NUMERIC` lost digits

**Fixed.**

**How it showed.** Found by a tester of the clients. With `sim::NUMERIC` on a `VARCHAR`, numbers of 16 digits merged and filters missed them. The sum of 0.10, 0.20 and -0.30 was not 0.

**Cause.** Only a bare literal was read as a decimal. Other text became a `DOUBLE`, and was cut to 15 digits.

**Fix.** A constant is read as a decimal. Other text is `unsupported`, since a decimal's scale must be known before its rows are. The error says to give a precision and a scale (`sql/src/typing/rules.rs`).

**Cost.** Such a cast is refused also where a double would have been good enough, and in a view that was made before the fix. The text `NaN` stays a `DOUBLE`, so it is refused as a parameter of a statement that was described beforehand.

**Attacked.** asyncpg's `$1::TEXT::NUMERIC` always failed as a stale statement: the parameter is NULL until it is bound, and so was described as a `DOUBLE`. A NULL is now a decimal too. And constants with an exponent were refused, which are now read.

**Tests.** `test_plain_sql.py`.

A NULL text is now a decimal with one place, so `coalesce(NULL::TEXT::NUMERIC, 5)` prints as `5.0`. That is no bug. The value is right, and docs/sql.md says that a decimal has as many places as its type:
`coalesce(1, 0.5)` prints as `1.0` too.
