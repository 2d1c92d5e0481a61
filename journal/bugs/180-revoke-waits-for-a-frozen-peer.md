# 180. `revoke` waited for a frozen peer

**Fixed.**

If the peer that it happened to ask was frozen, `shardcount revoke` waited for it, by the code for five minutes, and the stolen peer stayed in meanwhile. It sent its request only once, as for what
must not be done twice. But a peer may be revoked twice, so it now turns to another peer after two silent seconds.

`token create`, `token revoke` and `invite` must not be done twice, and still wait.

**Cost.** None.

**Tests.** `test_revoked_peers.py::test_revoke_passes_over_frozen_peers`.
