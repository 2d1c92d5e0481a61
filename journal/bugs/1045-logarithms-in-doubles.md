# 1045. `floor(ln(1000.0) / ln(10.0))` is 2

**Fixed.** Reviews of the documents and the journal found that a histogram by decades put powers of ten into the wrong bucket.

**Cause.** Logarithms, `exp` and fractional powers of numerics were computed in doubles.

**Fix.** They come from series over long integers, rounded to the scale that PostgreSQL picks (`expr::numeric::logarithms`).
A later check found `power(0.01, 45.5)` with another scale. At a power of ten that goes by how PostgreSQL's estimate errs, so ours now errs alike.
The calls have new names inside. So no sheet of an older rollup serves them, and an older peer refuses them, where it would have mixed its values in.

**Cost.** Such a call takes microseconds for each row; a cast to `DOUBLE` gives the former speed. A rollup that has one must be made again. Under an aggregate it may be refused until all peers have the new binary.

**Tests.** `tests/numeric/test_digits_of_logarithms.py` compares every digit with PostgreSQL.
