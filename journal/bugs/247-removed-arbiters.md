# 247. `remove` was granted while the peer was still an arbiter

**Fixed.**

**How it showed.** 35 idle peers of 60 were removed over HTTP without a drain, and switched off at once. No query was answered any more.
Found by a tester of the operator's tools.

**Cause.** Only `drain` waited for a peer to leave the panel.

**Fix.** `remove` waits for that too. If it takes over 2 s the reply is `no_quorum`, and the request can be sent again.

**Cost.** Removing a peer that was not drained takes up to a second longer.

**Tests.** `test_idle_peers_are_switched_off_as_soon_as_they_are_removed` in `test_retiring_peers.py`.

**Attacked.** Eighteen of 41 peers were removed at once, and then a blackout took four more. Answers stayed exact.
