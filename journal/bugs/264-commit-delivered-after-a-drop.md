# 264. An append that was seen is refused, or stored again, if its table is dropped meanwhile

**Fixed.**

**How it showed.** Found by a tester of the core. A commit with a producer reached the voters, and the leader died before the writer had its receipt. A query saw the rows, and the table was dropped and made again.
The one request then stored its rows in the new table too. Without a new table it got `unknown_table`, though its rows had been visible. That breaks promises 3, 4 and 19.

**Cause.** Only the producer's record tells such a commit's second delivery, and that goes with the table. The second was refused as if it were the first, and `front` takes that for proof that nothing was stored.

**Fix.** A commit with a producer that may have been delivered before, and whose table is gone, has an unknown outcome (`catalog/src/state/mod.rs`). The client gets `no_quorum`.

**Cost.** So does one that was resent over a drop and had never arrived, where `unknown_table` would have been true.

**Tests.** `a_commit_delivered_again_after_its_table_was_dropped_is_not_called_refused`. On real processes it takes a race, which the tester's script won within 25 tries.

**Attacked.** The race was run 28 times, half of them with the table made again. Nothing that had been seen was refused or stored again.
