# 1591. An acknowledged append was restored twice, if a retry after a change of its table got no answer

**Fixed.** An independent tester who recorded clients under faults found it. `ADD COLUMN`, or forgetting other producers, came between an append and its retry, which met the outage.

**Cause.** A search tells retries by their batch, a hash that has covered the table's last change since [bug 1015](1015-forgotten-producer-taken-for-a-retry.md). A retry that gets no answer cannot disown its pieces.

**Fix.** A column no longer changes the batch of most tables ([1219](1219-first-attempt-restored.md)). Where it may still differ, a writer asks the catalog for the first reply before it stores any piece, until it has seen the producer
commit a lower sequence since the change (`ask_before_storing`). So such a retry stores nothing. Writers already did so after a `recover` under version 2. A *first* attempt that got no answer is bug 1219.

**Cost.** One more round to the catalog for a producer's first append at each peer, in a table whose producers were ever forgotten or that was brought back, and with `ignore=*` after `ADD COLUMN`. A peer remembers 4,096 producers.
Without a quorum, such an append gets `no_quorum` where it might have got `too_few_peers`.

**Leads, by reading only.** A retry whose writer has not heard of the change when it begins does not ask first, and its first copy may have had the other batch.
An `INSERT ... SELECT` whose retry has other rows gets another batch. Every such statement asks first, so an acknowledged one is not doubled, but an attempt that was never committed may be restored beside it.
To hash the statement would be worse: the search could then take the rows that were never acknowledged in place of those that were.

**Tests.** `recovery/test_retry_during_the_outage.py`.
