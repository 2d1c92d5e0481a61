# 1017. `remove` vouches for a silent peer that a recovery has forgotten

**Fixed.** Found by a review of the project's documents. It succeeded for a paused peer with the tenth fragment of a stripe.

**Cause.** The silence of an unlisted peer counted as holding nothing.

**Fix.** After a recovery it is refused while any stripe is unreadable, as for a listed peer.

**Cost.** Such a peer must be started or revoked first.

**Tests.** `recovery/test_vouching_for_silent_peers.py`.
