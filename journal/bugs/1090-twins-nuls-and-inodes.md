# 1090. Twins, a NUL in a string, and a damaged inode

**Fixed.** A review of the documents found it.

**Cause.** Both twins exit with 1, so systemd starts both again. PostgreSQL's text cannot hold a NUL. The catalog's files had no second name.

**Fix.** A query's NUL is sent as `␀`, with a warning. To refuse it on the way in would lose rows, and leave those that are stored. `COPY` still refuses it, since a copy is loaded again. The twins are [bug 1300](1300-trial-restore-ends-the-cluster.md).
A file of the catalog whose inode is damaged is written anew as `NAME.spare`, which then counts in its place (`format::files`). That costs one more `open` for each.

**Tests.** `tests/protocol/test_stored_nul.py`, and the voter in `tests/test_dead_disk.py`.
