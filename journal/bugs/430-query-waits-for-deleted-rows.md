# 430. A query whose rows have been deleted waits for silent peers

**Fixed.**

**How it showed.** Found by the simulation, on 54a35b7, while tracing [416](416-rebuilt-query-waits-for-the-slow.md) with seed 150 and `--alter`. Retention deleted three stripes under a query, and three members of their group lost power. The query got `timeout`. No answer was wrong. That breaks promise 23.

**Cause.** Each living member told the lead that it lacked the stripes. The lead went on to the others, waited 2 s for each silent one, and then for their connections to break. Only after that would the relay have seen that the stripes were gone.

**Fix.** Twice a second the relay looks whether a batch that it waits for needs a deleted stripe (`query/src/relay/dispatch.rs`). It then gives the batch up, and the query goes on as it does after any deletion: it starts again at the new horizon, or names the expired range if it named its snapshot.

**Cost.** A batch that had read the stripe just before its deletion may be given up too. That takes a query that is older than `expiry_delay_ms`, 30 s by default.

**Tests.** `a_query_waits_for_no_peer_once_its_rows_are_deleted` in `crates/peer/src/statement/tests.rs`. With this fix alone seed 150 keeps its promises.
