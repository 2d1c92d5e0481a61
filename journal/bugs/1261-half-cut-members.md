# 1261. With four of 20 peers half cut off, sound peers refuse appends again and again

**Partly fixed.** A tester of durability found it. Each of the four was cut off from 9 of the 16 others. In a third of the runs, some writers got `too_few_peers` for every append until the cut ended.

**Cause.** A delivery never sends a peer two slots, so each attempt binds its members. There were three ways to a dead end:

- A further attempt bound the last spares in a group that had a silent member, known or not.
- The first attempt went to a detour whose spares sat in the slots of sound members. A new detour was always derived from the home, where those members may have no other slot.
- For the same reason, a detour that was closed before the commit could not be formed again.

**Fix.** An attempt that would leave under four spares begins only once all its members have answered since the trouble began. A detour can also be derived from the group of the first attempt (`peer::append::deliver`).

**Cost.** In a small cell such an attempt waits 25 ms more. A stripe of such a detour may not fold into its home.

Since then no writer has been refused for long. But about one run in three still has one or two refusals in 1,000 appends. In the one that was logged, the writer counted eight peers as out, and itself among them.
So the catalog had sound peers as down, as a half-cut failure detector would mark them. The next thing to try is a detector that asks other peers before it marks one down.

**What is left.** In a small cell with several peers that reach only some of the others, an append now and then gets `too_few_peers`. **Meanwhile.** Send it again, or stop the peers that are half cut off.

**Tests.** `tests/partitions/test_half_cut_members.py`.
