# 180. `revoke` waited for a frozen peer

**Fixed.**

If the peer that it happened to ask was frozen, `shardcount revoke` waited for it, by the code for five minutes, and the stolen peer stayed in meanwhile. It sent its request only once, as for what
must not be done twice. But a peer may be revoked twice, so it now turns to another peer after two silent seconds.

`token create`, `token revoke`, `invite`, `join` and the forgetting of producers must not be done twice, and waited too. Every command that posts now pings peers until one answers, turning to the
next after two silent seconds, and begins at that one (`Client::awake`). A peer that freezes between the ping and a request that is sent once is still waited for: nobody can tell what it has done.

**Cost.** One more round trip.

**Tests.** `test_revoked_peers.py::test_revoke_passes_over_frozen_peers`, and `a_command_passes_over_any_number_of_frozen_peers` in `crates/client/src/tests.rs`.

**Attacked.** The first fix let `revoke` wait as a query does, five times as long for each further silent peer: 50 s for three frozen ones in a row, and 250 s for four. The pings mend that. With three
of the four named peers frozen, ten `revoke` at once of the same peer, six `token create` and six `token revoke` each succeeded within 6 s. So did eight `invite`, with 4 of 17 frozen.
