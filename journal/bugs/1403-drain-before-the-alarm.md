# 1403. A drain ends though its peer has pieces of a forgotten commit

**Fixed.** Found by a tester, by reading. Five voters forgot an append. Its members were drained and emptied before the alarm came, and its rows could not be salvaged.

**Cause.** A peer kept the pieces that were in doubt, but did not count them when it was asked whether it may go.

**Fix.** A drain and a removal ask it for those, and for its files in doubt, and wait until it is sure (`peer::salvage::doubt`).

**Cost.** After a blackout under load from which a voter stays away, a drain may not end until that voter is back or removed, or the trash's period has passed.

**Tests.** `test_no_drain_ends_before_the_alarm_while_its_peer_has_their_pieces`.
