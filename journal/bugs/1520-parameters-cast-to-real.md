# 1520. A parameter that is cast to `REAL` shows digits that it lacks

**Fixed.** An independent tester of clients got 0.10000000149011612 for `$1::REAL::TEXT` from asyncpg, and false for `'0.1'::REAL BETWEEN 0 AND '0.1'`.

**Cause.** A parameter's type becomes a cast around its value, and `sql::syntax::reals` saw through none but `REAL`. And it typed all operands of a `BETWEEN` or a simple `CASE` together, where PostgreSQL types each comparison.

**Fix.** It sees through every type of number or text that a parameter can have, unless that cast would fail. Those two forms are typed in pairs.

**Cost.** None.

**Test.** `tests/clients/test_parameters_cast_to_real.py`.
