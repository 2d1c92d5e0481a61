# 1087. One slow or half-cut peer is waited for

**Open.** An independent tester of the core found it.

**Cause.** Only the postman looks for laggards, and a query's hedges go by pings.

**Fix.** None has been tried yet.

**What is left.** Appends wait for one slow member if it is their postman, and a query for 7 to 21 s for a member that reaches only its relay. **Meanwhile.** Stop or drain that peer.

**Tests.** `tests/partitions/test_slow_postman.py`.
