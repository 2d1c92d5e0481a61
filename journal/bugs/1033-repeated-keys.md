# 1033. An aggregate whose `ORDER BY` repeats a key has the wrong order

**Fixed.** An independent tester of the design got `a,b,c` for `c,b,a` from `string_agg`, and an internal error from `first`.

**Cause.** DataFusion drops a repeated key's direction, but not its column.

**Fix.** `sql::above::calls` keeps only the first of equal keys.

**Cost.** None.

**Tests.** `tests/answers/test_repeated_keys_in_an_aggregate.py`.
