# 3032. Describing a `FETCH` takes rows off its cursor, and Power BI's query for types gets no rows

**Fixed.** An independent tester who tried the protocol's rules lost two rows of a cursor by describing a portal that was never executed.

**Cause.** A portal that gives rows was run when it was described. That is harmless for a query, but a `FETCH` moves its cursor.

**Fix.** A `FETCH` is described by its cursor's columns. Power BI's query had been mended since the report, with `pg_proc` and the arrays' types.

The same tester saw that a zone in a login's `options` goes before its `TimeZone`, unlike in PostgreSQL. It is how a user of JDBC chooses a zone in a URL, so it stays, and the manual says so.

**Cost.** None.

**Tests.** `tests/protocol/test_describing_a_fetch.py`, and `tests/clients/test_what_tools_send_first.py`.
