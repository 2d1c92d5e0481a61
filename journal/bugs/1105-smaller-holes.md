# 1105. Smaller holes

**Partly fixed.** Found by a review of the project's documents, which admit them.

**Cause.** Each is a guard that was never built.

**Fix.** The machines of `bench` meet under mutual TLS, with an authority that each derives from its token (`bench::crew::wire`). A meeting at an address listens only there.
The sFlow parser reserved up to 100 MB on the word of a length. It now gets only the seven kinds of record that are used, with their lengths checked.
A peer that lagged let a revoked token in, caught up for the status, and so showed it what had happened since. Status, the map and the cluster's metrics now check the token again before they are sent.
Since version 5, `token revoke` hands [its proof](../proofs-of-revocations.md) to the arbiters before it answers, and a peer refuses a token by that whatever its view says.

The others stay, for these reasons.

| hole | why |
| --- | --- |
| A revoked token reads status at a peer that has not heard | A peer that reaches no other cannot tell whether a token was revoked meanwhile. It must give status if not, since that is how an outage is looked into. Asking the voters first was built for `/metrics/cluster`, and undone: with the catalog down, a valid token got `no_quorum` |
| A listener goes by a datagram's source | NetFlow, sFlow and syslog over UDP carry no proof, so a forged datagram has the very bytes of a true one |
| The founding `host` keeps the authority's key | It signs newcomers' certificates with it. That is the only copy, and it cannot be replaced, so only the operator may move it away |
| SCRAM has no channel binding | It was not built. It would protect a client that demands it and verifies no certificate; `sslmode=verify-full` does the same |
| Logins have no limit on their rate | A token that the cluster makes has 192 random bits. A limit would let a stranger shut others out |

The first row's argument holds only for a peer that reaches no other, as an independent reviewer showed. One that lags and does reach others could ask the arbiters for proofs, which needs no catalog. That was not built.

**Cost.** All machines of a benchmark need the same token.

**What is left.** A revoked token reads status and metrics at a peer that has not heard of the revocation. A listener takes datagrams with a forged source. **Meanwhile.** Keep those ports behind a firewall.

**Tests.** `theft/test_status_at_a_peer_that_lags.py`, `theft/test_meeting_of_bench.py`, the one in `collector/src/parse/sflow.rs`, and for what is left the last two of `theft/test_admitted_leaks.py`.
