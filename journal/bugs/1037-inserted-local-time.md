# 1037. `INSERT` shifts a driver's local time

**Partly fixed.** An independent tester of clients inserted 09:15 from JDBC in Oslo, and read back 08:15. No value is shifted any more.

**Cause.** A parameter without a type stayed text, whose offset counts.

**Fix.** One that stands alone for a `TIMESTAMP` or a `DATE` loses its offset (`sql::bind::stored`). A second tester still got one shifted through a union or a subquery, and that is now refused.
The first fix also described it with its column's type, as PostgreSQL does. That was undone: asyncpg then refuses the strings that today's programs have to pass.
A second attempt told the type but left text to the column. It worked, and was undone for the same reason. A program that will pass strings and one that will pass numbers send the same `Parse` and `Describe`,
and asyncpg checks each value against the description before it sends anything. So one type would have to serve both.
A third attempt looked for one, with asyncpg 0.32 against each of PostgreSQL's 189 built-in types. For a `datetime` or a `bool` and its string there is only `void`, which sends no value. So no fix is possible for those columns while programs that pass strings must work.
`numeric` does take both a number and its string. It is not used: it would mend only numbers, and stop drivers that send a string only for a type of text.
What remains is a refusal by the driver, before anything is sent. It stores no wrong value.

**Cost.** None.

**What is left.** A parameter that stands alone in an `INSERT` is described as text, so asyncpg refuses any value for it but a string. **Meanwhile.** Cast it, as in `$1::INT`.

**Tests.** `tests/times/test_inserted_local_times.py` and `tests/clients/test_inserts_and_parameters.py`.
