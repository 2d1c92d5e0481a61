# 342. A decimal on an edge fell in the bucket before

**Fixed.**

**How it showed.** Found by a tester of the clients. `width_bucket(price, $1, $2, 1000)` with asyncpg put 140 of 1,000 prices in the wrong bucket. Bounds in quotes did the same, which was found by reading.

**Cause.** The bounds were taken as `DOUBLE`, and so the price was too.

**Fix.** Beside a decimal they are decimals (`sql/src/bind/parameters.rs`, `sql/src/typing/rules.rs`).

**Cost.** There, as in a comparison with a decimal, asyncpg needs a `Decimal`: it sends a float such as 0.1 with more digits than a decimal holds. A bound in quotes must fit a decimal, which `'1e40'` does not.

**Attacked.** The cost is wider than was said: a bound that is written `0.0` and a `HUGEINT` sum are decimals too, so `width_bucket($1, 0.0, 1.0, 10)` refuses the float 0.35, which it took before. `$1::FLOAT8` takes it.
Counting only columns of decimals was tried, and undone: with 100 buckets it put the decimal 0.29 in the 29th and not the 30th, and a wrong answer is worse than a refusal.
That refusal is no bug. It is typed, says to cast to `DOUBLE`, and is what `0.3 < $1` gets too: the limit of 38 digits is in docs/sql.md, and this case in docs/analysts.md.

**Tests.** `test_postgres_answers.py`.
