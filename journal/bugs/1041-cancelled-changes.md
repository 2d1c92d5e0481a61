# 1041. A change that was called cancelled or killed took effect

**Fixed.** Independent testers of the clients and of the core stopped statements while their commits were on the way. About a third of the `INSERT`s were stored.

**Cause.** Stopping dropped the statement's future at any point.

**Fix.** One `Brake` decides between stopping a statement and proposing its change. A later `kill` answers `false`, and a later cancel does nothing. A change's timeout has the SQLSTATE 40003, since 57014 means no effect. The shell and the console can only hang up, so they say that the outcome is unknown.

**Cost.** A change that waits for the catalog cannot be cancelled, and ends with its time limit.

**Tests.** `changes/test_cancelled_changes.py`, `changes/test_killed_statement_stores_rows.py`.
