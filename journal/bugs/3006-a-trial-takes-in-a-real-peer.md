# 3006. A trial of a backup takes in a real peer with a new disk

**Fixed.** Found by an independent tester of the operator's tools, with 47 peers. While the real cluster was off, a peer started on an empty disk, and joined a trial. It then answered from the trial, and acknowledged appends there.

**Cause.** An empty peer took any caller's word for a later incarnation, unless one of its seeds had called from another address. As a rule only the failure detector calls a peer that is down, and that was no seed.

**Fix.** The peer shows such a caller its seeds before it hangs up. It follows only if the caller knows some of them at those addresses, and none elsewhere (`net::incarnation`). A trial has them all elsewhere.
Following no caller at all was dropped, since a restored cluster must find seeds that were all emptied.

**Cost.** One more round trip on a connection that is refused anyway. Version 4 hangs up instead, and convinces nobody.
An empty peer of a restored cluster needs `restore` if none of its seeds answers, and they have moved or all been removed. Nothing tells that cluster from a trial.

**Tests.** `test_a_trial_does_not_take_in_a_real_peer_with_a_new_disk` in `recovery/test_trial_restore.py`, and those of `net::incarnation` and `peer::incarnation::follow`.
