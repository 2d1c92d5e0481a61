# 1208. A `float4` parameter in text is read as a double

**Fixed.** An independent tester of a table's life counted other rows for `0.1` in text than in binary.

**Cause.** The parameter was cast to `FLOAT8`.

**Fix.** It is cast to `REAL`.

**Cost.** None.

**Tests.** `tests/clients/test_float4_and_nanoseconds.py`.
