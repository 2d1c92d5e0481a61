# 1039. A parameter without a type is shifted or rounded

**Fixed.** An independent tester of clients saw a prepared statement count 3225 rows, and 3003 once it had been described. A series with the step 0.25 went by 0.3.

**Cause.** The argument of `date`, `date_trunc` and their like was described as a `TIMESTAMP`, which drops an offset. `generate_series` cast text to the scale of its other arguments.

**Fix.** A time with an offset whose type the client did not declare is read alike, whether or not the statement was described. A series reads its text with all its digits before it picks a scale.
The first fix described such arguments as `timestamptz`, as PostgreSQL does. A second tester showed that asyncpg then shifts naive times by its machine's zone, so it was undone.
[3020](3020-instant-beside-date-bin.md) showed what that left, and brought the first fix back.

**Cost.** That of bug 3020: asyncpg outside UTC must cast a naive time there to `TIMESTAMP`.

**Tests.** `tests/clients/test_parameters_without_a_type.py` and `tests/clients/test_inserts_and_parameters.py`.
