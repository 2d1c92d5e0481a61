# 1117. Statements that the documents offer are refused

**Fixed.** Independent testers could not read in chunks with pandas, or get ten rows of a large window over quotients.

**Cause.** psycopg asks `pg_cursors` before it closes a cursor that it never opened. The ten rows kept the buffers of all ranges, as in 1078.

**Fix.** `pg_cursors` lists the session's cursors, and the fix of 1078 mends the rows. The other refusals that reviews listed here are typed, and not of forms that the documents offer.

**Cost.** None.

**Tests.** `tests/clients/test_pandas_in_chunks.py` and `tests/overload/test_means_of_many_inner_groups.py`.
