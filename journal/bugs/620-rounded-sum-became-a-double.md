# 620. A rounded sum of `BIGINT`s became a double

**Fixed.**

**How it showed.** In a comparison with PostgreSQL, `round(sign(sum(drops)) / 2)` was 0 for 1, and `floor` of a sum beyond 64 bits was refused.
When `numeric` became a type, the fault spread to `round` and `trunc` of `extract`.

**Cause.** These values are `numeric`s that are held as integers. `round`, `trunc`, `floor`, `ceil` and `sign` took their overloads for integers, which give doubles.

**Fix.** The binder casts such an argument to `NUMERIC`. The result is still a `DOUBLE` in an answer.

**Tests.** `numeric/test_types_of_numbers.py`. [The same check](../numeric.md#an-independent-check) found three faults that were never released.
