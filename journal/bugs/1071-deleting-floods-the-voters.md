# 1071. Deleting a few thousand stripes flooded the voters

**Fixed.** An independent tester of the core found it. Plain expiry failed other tables' appends and queries.

**Cause.** Before it discarded a fragment, each member read the latest snapshot from the voters, once for each fragment.

**Fix.** All who wait for such a read on one peer share the next one (`catalog::shared_reads`). In the test, calls to the voters fell from 1.6 million to 28,392, and the longest request took 0.8 s.

**Cost.** Such a read may wait for the one before it.

**Tests.** `tests/trash/test_deletion_floods_the_voters.py`.
