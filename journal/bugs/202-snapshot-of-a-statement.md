# 202. The reply to DDL can name a later snapshot than the first that has its effect

**Fixed.**

**How it showed.** In the scenario `storm-in-cells` (f3b1eb3, seed 2101), `CREATE OR REPLACE VIEW` was answered with snapshot 667. A query that was answered at 666 had used
the new text. By all that clients were told, that breaks promise 43: a view stands for its query at the snapshot of the query that names it.

**Cause.** The voters' logs had the command twice, under one proposal's id, and the first delivery had taken effect. The state machine gave a second delivery the first one's outcome
(`Recent::recall`), but the receipt had the snapshot of the second (`catalog/src/propose.rs`). An append's outcome has its snapshot in it; that of DDL has not.
So the query was right, and the reply to the DDL was not. The same goes for every other statement, and a client that pins the snapshot before a `DROP` may find the table gone.

**Fix.** The state machine makes the whole receipt, and remembers its snapshot with its outcome. `DROP ROLLUP` was not remembered at all, and now is.

**Cost.** The catalog's files hold the same facts in another order.

**Tests.** `test_snapshot_of_a_statement.py`, which freezes the leader while the voters sync. It does not hit that moment every time.
`a_second_delivery_is_told_the_snapshot_of_the_first` does.

**Attacked.** Views were replaced and dropped, and tables and tokens made, while the leader froze. Most got `no_quorum`. The five that were answered took effect, and the DDL at just its snapshot.
Every statement of DDL and every change of tokens is among the remembered commands, refusals too, so `IF NOT EXISTS` gets its first outcome. A peer sends a proposal again only under the same id,
and one that has been forgotten gets `no_quorum`.
