# 1037. `INSERT` shifts a driver's local time

**Fixed.** An independent tester of clients inserted 09:15 from JDBC in Oslo, and read back 08:15.

**Cause.** A parameter without a type stayed text, whose offset counts.

**Fix.** One that stands alone for a `TIMESTAMP` or a `DATE` loses its offset (`sql::bind::stored`). A second tester still got one shifted through a union or a subquery, and that is now refused.
Such a parameter was also described as text, so asyncpg took only strings for it. It now has its column's type, as in PostgreSQL, unless another use gives it one, or it fills columns of several types. Its text is still read by the column, which cuts nothing off.

**What failed.** That was twice built and undone, since asyncpg then refuses the strings that programs had to pass. Both kinds of program send the same `Parse` and `Describe`, so one type must serve both.
A search of PostgreSQL's 189 built-in types, with asyncpg 0.32, found none that takes a `datetime` or a `bool` and also its string. So version 4 chooses PostgreSQL's.

**Cost.** An asyncpg program that passes strings for other columns must pass values, or write `$1::TEXT`.

**Tests.** `tests/times/test_inserted_local_times.py` and `tests/clients/test_inserts_and_parameters.py`.
