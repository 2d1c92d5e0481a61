# 1647. Some first flows stayed unsampled though their rate followed at once

**Fixed.** An independent tester of the clients found it. A flow was stored as 1,000 bytes, and an equal one just after the announcement as 1,000,000.

**Cause.** The fix of [bug 1052](1052-sampled-flows-as-unsampled.md) judges all of a stream's queued flows by one that has no sampler and no interface. So it left out flows of sampler 0, and misses a rate that only an interface selects.

**First fix.** Flows of sampler 0 have a presumption of their own, which is judged by such a flow.
No attempt was made on interfaces. Each queued flow would have to keep the fields that choose its rate.

**Cost.** A batch now also waits up to five seconds for a new exporter whose flows have sampler 0.
In those seconds such flows have NULL counts if a rate above 1 follows for the system or another interface, even if their own interface is unsampled. A tester of the fix showed that. It was kept, since a NULL that is counted is better than a wrong number.

**What was left.** The flows that an exporter sends before its first rate are stored as unsampled, even if that follows at once, if it is for their interface and under source id 0.

**Fix.** No flow is taken as unsampled, so nothing has to be withdrawn. See [the decision](../flows-counted-once.md).

**Tests.** `tests/listeners/test_no_rate_is_presumed.py`, and `test_rate_that_follows_at_once.py`.
