# 1039. A parameter without a type is shifted or rounded

**Fixed.** An independent tester of clients saw a prepared statement count 3225 rows, and 3003 once it had been described. A series with the step 0.25 went by 0.3.

**Cause.** The argument of `date`, `date_trunc` and their like was described as a `TIMESTAMP`, which drops an offset. `generate_series` cast text to the scale of its other arguments.

**Fix.** That argument is a `TIMESTAMPTZ`, unless it meets a `TIMESTAMP`. A series reads its text with all its digits before it picks a scale.

**Cost.** A driver is told another type for those parameters.

**Tests.** `tests/clients/test_parameters_without_a_type.py`.
