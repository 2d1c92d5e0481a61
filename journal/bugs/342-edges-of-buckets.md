# 342. A decimal on an edge fell in the bucket before

**Fixed.**

**How it showed.** Found by a tester of the clients. `width_bucket(price, $1, $2, 1000)` with asyncpg put 140 of 1,000 prices in the wrong bucket. Bounds in quotes did the same, which was found by reading.

**Cause.** The bounds were taken as `DOUBLE`, and so the price was too.

**Fix.** Beside a decimal they are decimals (`sql/src/bind/parameters.rs`, `sql/src/typing/rules.rs`).

**Cost.** There, as in a comparison with a decimal, asyncpg needs a `Decimal`: it sends a float such as 0.1 with more digits than a decimal holds. A bound in quotes must fit a decimal, which `'1e40'` does not.

**Attacked.** A bound that was written `0.0`, or a `HUGEINT` sum, counted as a decimal, so floats were refused in calls that had no column of decimals. Now only a decimal from the rows counts.
In other calls a parameter is described as a `DOUBLE`, as before the fix, and the edges are those of doubles.

**Tests.** `test_postgres_answers.py`.
