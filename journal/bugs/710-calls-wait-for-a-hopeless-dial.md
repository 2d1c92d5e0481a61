# 710. During a partition, a call could wait 5 s for a dial to a peer that was known to be down

**Fixed.**

A call to a peer that is Down fails at once, unless a dial is under 250 ms old. But a call that had joined such a dial waited for all of its 5 s.
A relay dials every member that is Down before it names a lost range ([bug 560](560-query-just-after-healing.md)), so a query that came just behind another met those dials.

`tests/partitions/test_query_just_after_healing.py` showed it once queries began [before their confirmation](../round-trips.md). Without enough arbiters each then runs twice, half a second apart.
Of 12 roots that were asked at once, about half took 6 to 8 s to name the range, where all had taken 1 to 3. One at a time they took 1 s.

The calls now fail if the peer's machine has not accepted the connection within those 250 ms, and the dial goes on. A slow handshake is waited for as before, since a peer that has just started may be busy.
Giving out the early run's error would have halved the work and hidden this, but any two queries could meet it.
