# 340. A prepared statement gave values under the wrong names

**Fixed.**

**How it showed.** Found by a tester of the clients. A look-up table `(name, site)` was made anew as `(site, name)`. On an open asyncpg connection, `SELECT *` then gave each value under the other's name.

**Cause.** A driver keeps the columns that it was told once. A later answer was checked against their types, and not their names.

**Fix.** It is checked against both (`front/src/postgres/extended.rs`). The refusal now names PostgreSQL's routine, by which asyncpg knows to prepare the statement again. Before, one whose types had changed failed for as long as the connection lasted.

**Cost.** As in PostgreSQL, that refusal ends a transaction.

**Tests.** `test_postgres_answers.py`.
