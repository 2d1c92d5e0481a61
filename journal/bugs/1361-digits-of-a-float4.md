# 1361. Casts of a `float4` parameter show the digits of a double

**Fixed.** An independent tester of clients found that `price = $1::NUMERIC` missed 19.99 after the fix of [1208](1208-float4-in-text.md).

**Cause.** A `REAL` is held as a double, so a cast saw 19.9899997711182.

**Fix.** A parameter's `REAL` gives six digits to a numeric and its shortest spelling to text, as in PostgreSQL, and a list under `IN` takes its type (`sql::syntax::reals`). A decimal column is given that spelling.
A second tester still saw the digits under another cast to `REAL`, in `||` and `concat`, and beside literals in quotes, which now take its type.
A `REAL` that is computed stays the double that the manual says it is.

**Cost.** None.

**Tests.** `tests/clients/test_digits_of_parameters.py`.
