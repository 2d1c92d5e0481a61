# 15. A peer that runs twice splits the catalog

**Fixed.**

The leader's file was started a second time, on other ports and an empty disk, while the first process ran. Each had a majority with four other
voters. Acknowledged rows were lost, and peers aborted.

Nothing noticed two processes with one id, and two majorities of nine voters may share only that id.

- Two quorums now share five voters (bug 1), so an id that runs twice counts as one of the four bad disks.
- A voter grants a candidate's vote of one term only once. Otherwise both processes could lead the same term.
- A leader that hears of a later term won under its own id steps down. openraft would take the victory for its own, and lead that term too.
- The latest snapshot is still read from a plain majority. So a voter gives marks only for a roster that has its own address.
- A process that finds its id listed at another address dials it. If a process with its id answers, it ends, and says why. If not, it joins again.
  A new process also tells the one at its address in the roster to end, since a leader would never get the `Join` of its own id.
  Peers that the earlier one had called meanwhile go back to the address that they knew before.

Refusing an earlier incarnation for good was considered. But peers meet the two in either order, and would shut out the one that is meant to stay.

A voter that restarts at another address is ready only once the leader has put that into the roster, a fraction of a second later. Two processes that
advertise the very same address are not told apart, and two that are both restarted for ever end each other in turn.

Tests: `test_peer_started_twice.py`. The single vote and the marks' address are argued, and no test forces their races.

**Attacked.** The leader was paused, started a second time, and woken. That broke the first fix: the later process had won a term, the earlier took it over from a
follower's refusal, and both led it for good with different logs. It is mended in `voter/transport.rs`, and shown by the test's case `the leader, paused`.
Six more runs under load, with leaders and followers and with empty and copied disks, then lost no row.
