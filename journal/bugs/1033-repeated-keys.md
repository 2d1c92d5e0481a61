# 1033. An aggregate whose `ORDER BY` repeats a key has the wrong order

**Fixed.** An independent tester of the design got `a,b,c` for `c,b,a` from `string_agg`, and an internal error from `first`.

DataFusion drops a repeated key's direction, but not its column. `sql::above::calls` now keeps only the first of equal keys, at no cost.

Test: tests/answers/test_repeated_keys_in_an_aggregate.py.
