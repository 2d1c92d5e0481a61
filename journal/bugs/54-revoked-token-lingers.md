# 54. A revoked token listed and killed statements, and read an open cursor

**Fixed.**

**How it showed.** A peer that had been down during a revocation showed that token the running statements, and stopped one. `FETCH` went on
giving rows.

**Cause.** These requests went by the peer's own list of tokens, or checked none.

**Fix.** Listing, killing, `FETCH` and each further `Execute` of a portal check the token in a view that has every revocation answered so
far. A portal's first `Execute`, which as a rule follows its query at once, checks it in the peer's own view.

**Cost.** A read of the catalog for each. While the catalog is down they fail with `no_quorum`, so a statement can then be stopped only by
its client or its timeout.

**Tests.** `test_lesser_and_revoked.py::test_a_revoked_administrator_...`,
`test_postgres_sessions.py::test_a_revoked_token_gets_no_more_rows_from_its_cursor`.

**Attacked.** Open PostgreSQL sessions tried 14 things after their tokens' revocation: `FETCH` and `MOVE`, a cursor `WITH HOLD`, prepared statements of both kinds, `COPY`, `EXPLAIN`, the system's
tables and `pg_cancel_backend`. Only `SHOW`, which reads the session's own settings, and the parsing of a statement still work.
