# 1074. Three slow or frozen feeders failed the queries of sound peers

**Fixed.** An independent tester of clients' records found it.

**Cause.** A peer asked only its cell's feeders for snapshots and for its view, and gave up on them only when they were dead.

**Fix.** It asks the feeders first, and the voters too once a second has passed.
A second tester of the core showed that this covered only statements, and that the shared reads of 1071 had made other requests fail sooner than before. Those now go past the feeders too, but only while all three are slow or silent: prompt feeders with no answer are waiting for the voters, whom 9,000 peers must not call at once.

**Cost.** The voters answer a whole cell while its three feeders are slow.

**Tests.** `tests/partitions/test_slow_feeders*.py`.
