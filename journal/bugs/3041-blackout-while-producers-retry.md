# 3041. After a blackout, a crowd stays down until its producers stop

**Open.** An independent tester of the limits found it, at b1d9199f. 1,260 peers on 12 cores carried their load on 3.6 of them. After a blackout they served nothing for 122 s, and served 14 s after the load was taken away.
It needs about 100 peers to a core.

**Cause,** not traced. The I/O threads took 70 to 80% of the CPU, mostly for pings and the catalog's exchanges. Each waiting append also works out a detour at every tick, and each peer with loose pieces polls its cell until the catalog answers.

**Left to try.** No fix has been tried. Trace which of those keeps the voters from electing a leader.

**Meanwhile.** Stop the producers for a minute, or set `--duty-niceness -8`.

**Test.** `overload/test_blackout_while_producers_retry.py`, with `HEAVY_TESTS=1`.
