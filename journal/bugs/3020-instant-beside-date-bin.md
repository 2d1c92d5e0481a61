# 3020. A time that is sent as a parameter loses its offset beside `date_bin`, `age`, `date` and `date_trunc`

**Fixed.** An independent tester of the clients got 32 rows from node-postgres in Oslo, where PostgreSQL has 34. With JDBC one statement changed its answer at its fifth run.

**Cause.** A function's argument was typed by its first overload, which is a `TIMESTAMP` for every time. That type drops an offset, in every use of the parameter.
The fix of [1039](1039-parameters-without-a-type.md) hid this for a parameter that is written once: it took the described type off again if the text had an offset. It missed `+00`, repeated parameters, and binary values.

**Fix.** `sql::bind::wanted` has PostgreSQL's rules for every place, and the patch is gone. See [the design](../types-of-parameters.md).

**Cost.** asyncpg reads a naive time by its machine's zone where the parameter is an instant, as it does with PostgreSQL. That now includes `date($1)` and `date_trunc('day', $1)`. `$1::TIMESTAMP` gives the old reading.

**Tests.** `tests/clients/test_types_of_parameters.py`.
