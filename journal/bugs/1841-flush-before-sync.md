# 1841. pg8000 could not run an `INSERT` with a parameter

**Fixed.** It sends Execute, Flush and Sync, and was told that nothing may follow an `INSERT`.

**Cause.** The port took any message but Sync for another statement.

**Fix.** It looks past Flush and Close. A client may wait for a reply after its Flush, so after two seconds without another message the statement is refused as before.

**Tests.** `tests/clients/test_flush_before_sync.py`.
