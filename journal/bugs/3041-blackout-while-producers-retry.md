# 3041. After a blackout, a crowd stays down until its producers stop

**Fixed.** An independent tester of the limits found it, at b1d9199f. 1,260 peers on 12 cores carried their load on 3.6 of them. After a blackout they served nothing for 122 s, and served 14 s after the load was taken away.
It needed about 100 peers to a core.

**Cause,** traced by the counts of calls and by profiles of 280 peers on two cores. The voters ran Raft after 15 s, and had no leader for another 60. Once the cores are full, a voter gets no more of them than any other peer, and the waiting peers kept them full:

| who | did what | now |
| --- | --- | --- |
| every peer | Its first view lacked the last entry that it remembered, as all do until there is a leader. So it dialled all 13 voters, and asked each once a second | asks only if a fresh view lacks the entry |
| every peer | read the latest snapshot without a pause, to settle its pieces | waits until the catalog has taken its `Join`, if it has feeders (`Catalog::seen_to_commit`) |
| every writer | dialled 14 members, who take no piece before they have settled, pinged them, and proposed detours | likewise, and gets `no_quorum` after 5 s |
| readers | asked a voter that refused again within 50 ms | on crowded cores, only after a ping's timeout |
| voters | began another round of up to 127 arbiters every 50 ms while the last had not ended | likewise |
| failure detectors | asked nine others to ping all who were late, and another nine each round. So each cell became a full mesh, and a quarter of the time went to handshakes | ask only about peers that have long been unheard, and nobody dials for that if the handshake could not end in time |
| deputies | dialled their whole cell | wait for their `Join` |

All runs had 280 peers on two cores of a busy machine, and one producer for each peer. The load alone took nearly two cores. The builds but the first had little optimization.

| build | first leader | first acknowledgement |
| --- | ---: | ---: |
| 33ec00b9, optimized | 79 s | not in 90 s |
| before the fix | not noted | not in 90 s |
| asking only after a fresh view, and the longer pauses of readers | 52 s | not in 90 s |
| also waiting for the `Join`, pacing the arbiters' rounds, and asking only about the long unheard | 43 s | 75 s |
| also no dials for second opinions, nor by deputies | 14 s | 45 s, and 280 by 50 s |

Each row is one run, and the machine's other load varied. On three cores every build came back, in 30 to 50 s, and the differences were within that noise. 1,260 peers were not run again.

**Wrong guesses.** Working out detours was high in the first report's profile, but under 1% here. The mesh was first put down to the polls for vouching, which only a few peers make of their cell.

**Cost.** A fed peer that has just started takes no append, and settles nothing, before its `Join` is committed. On cores so crowded that a peer waits 125 ms for one, a detector with broken links gets second opinions only from peers that are connected already.
Nothing is stored or sent differently.

**Tests.** `overload/test_starting_peers_wait_quietly.py`, and `overload/test_blackout_while_producers_retry.py` with `HEAVY_TESTS=1`.
