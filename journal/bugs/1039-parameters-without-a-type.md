# 1039. A parameter without a type is shifted or rounded

**Partly fixed.** An independent tester of clients saw a prepared statement count 3225 rows, and 3003 once it had been described.

The argument of `date`, `date_trunc` and their like was described as a `TIMESTAMP`, which drops an offset. It is now a `TIMESTAMPTZ`, unless it meets a `TIMESTAMP`.

Still open, and not yet tried: `generate_series` rounds text to the scale of its other arguments.

Test of both: tests/clients/test_parameters_without_a_type.py.
