# 1105. Smaller holes

**Open.** Found by a review of the project's documents, which admit them. Only the one in `bench` has been run.

**Cause.** Each is a guard that was never built. `bench` on several machines speaks plain TCP on all addresses. SCRAM has no channel binding, and logins have no limit on their rate.
A listener goes by a datagram's source address. The founding `host` keeps the authority's key. The sFlow parser reserves memory on the word of a length.

**Fix.** None was tried.

**What is left.** `bench --meet` trusts whoever connects, on any address. A listener takes datagrams with a forged source, and a revoked token reads status at a peer that has not heard. **Meanwhile.** Keep those ports behind a firewall.

**Tests.** `theft/test_meeting_of_bench.py`.
