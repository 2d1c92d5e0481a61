# 1087. One slow or half-cut peer is waited for

**Partly fixed.** An independent tester of the core found it.

**Cause.** Only the postman looks for laggards, and a query's hedges go by pings.

**Fix.** A writer does not post while the postman's link is slow or it lags, and so goes round it like any member. Nothing has been tried for queries.

**Cost.** Small appends share no syncs meanwhile.

**What is left.** A query may wait 7 to 21 s for a member that reaches only its relay. **Meanwhile.** Stop or drain that peer.

**Tests.** `tests/partitions/test_slow_postman.py`. None yet for queries.
