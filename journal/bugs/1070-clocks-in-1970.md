# 1070. A peer whose clock says 1970 could not connect

**Fixed.** A review of the documents found it. After a blackout of such switches the cluster stayed down.

**Cause.** The cluster's certificates are valid from 1975, and TLS checked that by the wall clock.

**Fix.** Peers check each other's certificates at a fixed time, since those never expire and are revoked by name. The commands take a clock before 1975 for 1975.

**Cost.** None.

**Tests.** `test_peers_serve_whatever_their_clocks_say_after_a_blackout`.
