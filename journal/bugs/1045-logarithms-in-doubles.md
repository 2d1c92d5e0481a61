# 1045. `floor(ln(1000.0) / ln(10.0))` is 2

**Open.** Reviews of the documents and the journal found it.

**Cause.** Logarithms of numerics are computed in doubles.

**Fix.** None yet.

**Cost.** None.

**What is left.** Logarithms, `exp` and fractional powers of a `numeric` have about 15 right digits. **Meanwhile.** Write `log(10, x)`.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`.
