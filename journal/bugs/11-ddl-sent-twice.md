# 11. `shardcount sql` sent DDL twice

**Fixed.**

**How it showed.** Over a slow link, `DROP TABLE t; CREATE TABLE t` was answered by a second peer. The first copies arrived later, and
dropped the rows that had been appended since.

**Cause.** The client took every statement to another peer after a silence or a passing failure, which is safe only for queries.

**Fix.** `Client::ask` races only what begins as a query. For anything else it first asks `SELECT 1`, which finds a peer that is awake and
reaches the catalog, and then sends the statement to that peer once. Only `overloaded`, after which nothing was done, is retried. A lost
reply, `timeout` or `no_quorum` is reported as an unknown outcome. `load --create`, the demo and the benchmark use the same path.

**Cost.** One more round trip for DDL, which now fails if its peer dies just then. A statement whose outcome was reported as unknown may
still arrive later, as any request over HTTP may.

**Tests.** `test_sql_command.py::test_a_drop_that_was_answered_...`, and the tests of DDL in `crates/client/src/tests.rs`.

**Attacked.** A proxy passed DDL on, and then reset the connection, cut the reply short, or fell silent for 7 s, with two more peers to turn to. The statement went out once each
time, and a lost reply was called an unknown outcome. Eight changes that begin like a query (`EXPLAIN ANALYZE DROP`, `WITH ... DELETE`, `SELECT INTO`) are all refused by a peer.
Read only: DDL that an administrator kills is not called an unknown outcome.
