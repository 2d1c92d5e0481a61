# 35. `REPEATABLE READ` was accepted and not honoured

**Fixed.**

**How it showed.** A count of the last four minutes changed within a transaction. `SET TRANSACTION ISOLATION LEVEL REPEATABLE READ` did
nothing for the rest of its message.

**Cause.** Each statement read the clock, and only `BEGIN` made a transaction.

**Fix.** `now()` is when the transaction began, at every isolation level, as in PostgreSQL. A message or a pipeline is a transaction (bug
13). A table that is made anew during a transaction is bug 21.

**Cost.** A session that never ends its transaction, as psycopg does by default, keeps one `now()`. So it does with PostgreSQL.

**Tests.** Those of `repeatable_read` in `test_postgres_transactions.py`.

**Attacked.** Six ways to begin such a transaction, each with 13 things done in the middle of it while rows arrived: resets, savepoints, errors, cursors, DDL and prepared statements. The count and `now()` never changed.
