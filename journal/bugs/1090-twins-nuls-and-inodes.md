# 1090. Twins, a NUL in a string, and a damaged inode

**Fixed.** A review of the documents found it.

**Cause.** Both twins exit with 1, so systemd starts both again. PostgreSQL's text cannot hold a NUL. The catalog's files have no second name.

**Fix.** A query's NUL is sent as `␀`, with a warning. To refuse it on the way in would lose rows, and leave those that are stored. `COPY` still refuses it, since a copy is loaded again. Nothing has been tried for the others.

**Tests.** `tests/protocol/test_stored_nul.py`.
