# 1090. Twins, a NUL in a string, and a damaged inode

**Open.** A review of the documents found it.

**Cause.** Both twins exit with 1, so systemd starts both again. PostgreSQL's text cannot hold a NUL. The catalog's files have no second name.

**Fix.** None has been tried yet.

**What is left.** Two processes of one id end each other for ever. A stored NUL fails the answers that have it on the PostgreSQL port. A damaged inode in `catalog/` keeps a voter out. **Meanwhile.** Stop the twin, ask over HTTP, or check the file system.

**Tests.** `tests/protocol/test_stored_nul.py`.
