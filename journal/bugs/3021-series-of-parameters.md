# 3021. Filling gaps with `generate_series($1, $2, ...)` gives other hours

**Fixed.** An independent tester of the clients got the sums of 09 to 11 o'clock, where PostgreSQL gives those of 08 to 10. asyncpg could not send times to the series at all.

**Cause.** A series called for no type, so a later use beside a `TIMESTAMP` column decided, and both ends lost their offsets.

**Fix.** Its arguments call for PostgreSQL's types. So do the two other places that called for none: a column of `VALUES`, and one of a set operation. See [the design](../types-of-parameters.md).

**Cost.** A driver that asks is now told a time or a number there, and no longer text.

**Tests.** `tests/clients/test_types_of_parameters.py`.
