# 1341. The retry of a stored append gets `too_few_peers` while commits are slow

**Fixed.** A tester of scale found it. With far feeders, 23 of 432 retries of acknowledged appends got `too_few_peers`, and a producer at a far peer got it every time.

**Cause.** A member that has several slots asks the catalog before it stores a piece, and refuses one whose rows are committed. The writer took that for a failed delivery, after which it allows only 500 ms to fetch the first reply.

**Fix.** After such a refusal the writer waits for the first reply as for any commit. After other failures, it does so too, unless too few voters answer after 500 ms. At first those 500 ms only grew with the writer's round trips, and a tester of the core showed the bug again with slow disks.

**Cost.** A producer's `too_few_peers` waits for a commit, or up to 2.5 s if the catalog is down.

**Tests.** `tests/producers/test_retry_while_commits_are_slow.py`.
