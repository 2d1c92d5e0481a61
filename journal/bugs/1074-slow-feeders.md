# 1074. Three slow or frozen feeders failed the queries of sound peers

**Fixed.** An independent tester of clients' records found it.

**Cause.** A peer asked only its cell's feeders for snapshots and for its view, and gave up on them only when they were dead.

**Fix.** It asks the feeders first, and the voters too once a second has passed.

**Cost.** The voters answer a whole cell while its three feeders are slow.

**Tests.** `tests/partitions/test_slow_feeders.py`.
