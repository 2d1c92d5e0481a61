# 1261. With four of 20 peers half cut off, sound peers refuse appends again and again

**Open.** A tester of durability found it. Each of the four was cut off from 9 of the 16 others. In a third of the runs, some writers got `too_few_peers` for every append until the cut ended.

**Cause.** Read, and not confirmed. A delivery never sends a peer two slots. One that first tries a detour whose spares sit in the slots of sound members has no spares left for the silent ones.

**Fix.** None has been run yet. The one to try: `Delivery::go_round` passes over a troubled group if, with its seats held, `View::detour` would find no way round the peers that are out.

**What is left.** In a small cell with several peers that reach only some of the others, appends can get `too_few_peers`. **Meanwhile.** Send them again to another peer, or stop the peers that are half cut off.

**Tests.** `tests/partitions/test_half_cut_members.py`.
