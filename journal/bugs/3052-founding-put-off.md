# 3052. A founding with a machine missing can be put off for ever

**Fixed.** An independent tester of the limits found it by reading b1d9199f. On a starved core one founding took 188 s.
It may be why 140 machines once never began serving ([bug 85](85-seen-and-never-traced.md)), but 49 tries did not repeat that.

**Cause.** The minute for which a founding waits began anew whenever the leader's tick was a second late, or the leader changed. So did the wait of later newcomers.

**Fix.** Every voter adds up the time in which it was in touch with a leader (`catalog::steward::arrivals`). A stutter or an election costs only its own time.

**Cost.** None.

**Test.** `sites/test_founding_with_a_peer_missing.py`, which stops all peers for 1.5 s in every 25.
