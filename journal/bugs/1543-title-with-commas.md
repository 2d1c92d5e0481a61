# 1543. `load --create` takes a title with commas for the header

**Open.** An independent tester of the clients found it. A file of semicolons under `Traffic, January` and `Oslo, Norway` got the columns `traffic` and `january`.

**Cause.** The header is the first line that a separator fits. Each line of that file has one comma, so it is also sound RFC 4180.
No fix was built. Refusing a file whose later lines fit a second separator would also refuse sound files with semicolons in their text, such as user agents.

**What is left.** `load --create` takes a title for the header of a file with semicolons, if every line has as many commas as the title. **Meanwhile.** Delete the title, or create the table first.

**Tests.** `tests/files/test_files_misread.py`.
