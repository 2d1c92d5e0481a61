# 1037. `INSERT` shifts a driver's local time

**Fixed.** An independent tester of clients inserted 09:15 from JDBC in Oslo, and read back 08:15.

**Cause.** A parameter without a type stayed text, whose offset counts.

**Fix.** One that stands alone for a `TIMESTAMP` or a `DATE` loses its offset (`sql::bind::stored`). A second tester still got one shifted through a union or a subquery, and that is now refused.
It is also described with its column's type, as PostgreSQL does, so asyncpg can send numbers and times. A first try cast the value to that type, which cut a time to a `DATE` where the column would have refused it.
Now the type is only told: a value that comes as text is still read by the column.

**Cost.** asyncpg has no type for which it takes both strings and other values. A program that passes it a string for a column of another type must now write `$1::TEXT`.

**Tests.** `tests/times/test_inserted_local_times.py` and `tests/clients/test_inserts_and_parameters.py`.
