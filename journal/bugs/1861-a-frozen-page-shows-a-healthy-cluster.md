# 1861. The cluster page of a frozen peer showed a healthy cluster

**Fixed.** With its own peer and another stopped, the page showed "18 of 18, Degraded 0" for 75 s.

**Cause.** The request for the map had no timeout, and the last map stayed on the page, after an error too.

**Fix.** A map is taken down once it is nine seconds old, by a timer that does not depend on any request. That also covers a tab that was hidden, and a machine that slept.

**Tests.** `test_the_map_of_a_frozen_peer_is_taken_down` in `clients/test_the_console_does_not_mislead.py`.
