# Slow clients

**The problem.** A request took its share of the bodies' budget on the word of its `Content-Length`. Sixteen that declared
1 MiB and sent a byte now and then held all of it, and every query and append at that peer got `overloaded`. The same shape
was in three more places, and each stopped a peer in `tests/test_slow_clients.py`: 2,048 idle connections on either port,
unfinished PostgreSQL messages of 1 MiB each, and answers that were read slowly.

| option | why not |
| --- | --- |
| A deadline or a least rate for everyone | A switch on a bad link is refused by an idle peer, and an attacker merely reconnects. |
| Charge bodies as their bytes arrive | Large bodies fill the budget half-received, and none can finish. A rule that keeps one able to finish runs them one at a time. |
| A limit for each address | Clients behind one proxy share it, and an attacker may have many. |
| **Take it back when it is wanted** | Chosen. |

Whatever a client holds while the peer waits for it can be taken back, and is only when someone else needs it. Short requests
take no share at all. [docs/security.md](../docs/security.md#slow-clients) has the rules.

Taking back is not enough alone: a queue of 100 slow bodies, each given its 2 s, still outlasts an honest one's 10 s. So
tokens take turns. What remains is that a token can delay its own long bodies.

A wrong guess: 40 slow bodies of exactly 1 MiB did not fail the old code. Fifteen fitted, and what was left over served
short requests once the other 25 had timed out. The test declares a length that fills the budget exactly.
