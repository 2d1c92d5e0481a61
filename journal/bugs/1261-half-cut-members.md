# 1261. With four of 20 peers half cut off, sound peers refuse appends again and again

**Fixed.** A tester of durability found it. Each of the four was cut off from 9 of the 16 others. In a third of the runs, some writers got `too_few_peers` for every append until the cut ended.

**Cause.** A delivery never sends a peer two slots, so each attempt binds its members. There were three ways to a dead end:

- A further attempt bound the last spares in a group that had a silent member, known or not.
- The first attempt went to a detour whose spares sat in the slots of sound members. A new detour was always derived from the home, where those members may have no other slot.
- For the same reason, a detour that was closed before the commit could not be formed again.

**Fix.** An attempt that would leave under four spares begins only once all its members have answered since the trouble began. A detour can also be derived from the group of the first attempt (`peer::append::deliver`).

One run in three then still had one or two refusals in 1,000 appends. A half-cut failure detector had marked sound peers down.
A detector now asks nine peers that answer it whether they reach those that do not. One that most of them reach stays up (`peer::detector::opinions`).

**Cost.** In a small cell such an attempt waits 25 ms more. A stripe of such a detour may not fold into its home. A death costs nine calls and pings in each of two rounds. The second opinions begin when version 3 is active.

**Tests.** `tests/partitions/test_half_cut_members.py`.
