# 13. A retention or a `DROP` took effect though its transaction was rolled back

**Fixed.**

**How it showed.** `BEGIN; ALTER TABLE t SET (retention = ...); ROLLBACK` expired rows for good. `DROP TABLE t; CRATE ...` in one message
lost the table, which PostgreSQL would have kept.

**Cause.** The port guarded only `DROP`, and knew only transactions that began with `BEGIN`.

**Fix.** Every statement is in a transaction: without `BEGIN`, one that lasts for its message, or until `Sync`. `DROP` and setting a
retention are refused wherever a rollback could follow: after `BEGIN`, and before another statement of the same message. In the extended
protocol the port waits for the next message, and runs them only if that is `Sync`. A message that fails also takes back its settings, and
warns of DDL that stays.

**Cost.** `psql -c 'DROP TABLE t; CREATE TABLE t (...)'` is refused with 25001, and needs a `-c` for each. So is a `DROP` that a driver
follows with `Flush`.

**Tests.** The first four in `test_postgres_transactions.py`.

**Attacked.** Twenty spellings of `DROP` and of a retention after `BEGIN`, with odd spaces, comments and letters. None took effect.
Later, nine more after five ways to open a transaction, among them under `DECLARE` and `EXPLAIN`, and five pipelines. None took effect.
