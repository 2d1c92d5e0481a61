# 1086. Reads multiply while voters return from a blackout

**Fixed.** The simulation showed it, and a review of the documents listed it. While the voters returned and one stayed silent, 62 requests became 425,000 polls in a second.

**Cause.** A read that waits, and finds a voter silent, asks every other voter to read for it, in case only its own links are broken. Each voter then polled all 13 once for each such request, 20 times a second.

**Fix.** A voter makes one such read at a time, for all who asked before it began (`catalog::latest`), as feeders already did. Asking only two or three voters was not tried: with four links cut, those might be the wrong ones.

**Cost.** A peer that cannot reach nine voters may wait for one more round trip.

**Tests.** `tests/overload/test_reads_after_a_blackout.py` counts a voter's polls on real peers.
