# 342. A decimal on an edge fell in the bucket before

**Fixed.**

**How it showed.** Found by a tester of the clients. `width_bucket(price, $1, $2, 1000)` with asyncpg put 140 of 1,000 prices in the wrong bucket. Bounds in quotes did the same, which was found by reading.

**Cause.** The bounds were taken as `DOUBLE`, and so the price was too.

**Fix.** Beside a decimal they are decimals (`sql/src/bind/parameters.rs`, `sql/src/typing/rules.rs`).

**Cost.** There, as in a comparison with a decimal, asyncpg needs a `Decimal`: it sends a float such as 0.1 with more digits than a decimal holds.

**Tests.** `test_postgres_answers.py`.
