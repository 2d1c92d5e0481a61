# 1117. Statements that the documents offer are refused

**Partly fixed.** Independent testers could not read in chunks with pandas, or get ten rows of a large window.

**Cause.** `pg_cursors` is missing. The ten rows kept the buffers of all ranges, as in 1078.

**Fix.** The rows are mended by the fix of 1078.

**Cost.** None.

**What is left.** pandas' `read_sql` fails with `stream_results`. **Meanwhile.** Use `read_sql_query`.

**Tests.** `tests/clients/test_pandas_in_chunks.py`.
