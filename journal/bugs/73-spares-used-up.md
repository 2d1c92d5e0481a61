# 73. A small cell uses up its spares, and its groups multiply

**Partly fixed.** A test of repeated outages found it. On 18 peers, four were away for longer than the grace, and came back. Then another died, and its stripe stayed degraded with 17 peers up.
The check of promises met it with drains alone: three were cancelled and three others begun, and one of those did not end. On 20 peers, eight outages left up to 12 groups, which did not fold back.

**Cause.** A peer that had had one slot of a stripe never got another (`records::clashes`). So a stripe outlasted only as many replacements as its cell had peers beyond 14. Stripes with different pasts also need different groups.

**Fix.** Repair and drains no longer stop while peers are idle. When a stripe would stay short of a fragment, with two on one machine or with one on a draining peer, the failure detector has its former holders erase their old copies and their stashes of it (`peer::upkeep::vacate`).
The catalog forgets the slot of one that has, and placement goes on as it always did. So invariant 1 changed for this case, from what a peer is ever shown to what it holds, which is what the brief asks.

The first version, 7b9bd3a3, lost fragments and was taken out for a while: see [bug 1262](1262-stripe-lost-in-the-simulation.md).

**Why the groups cannot be folded too.** Two stripes can share a group only if each member has the same slot in both. After enough outages the stripes of a small cell have given its peers different slots, so folding them takes second slots.
For three to eight families, no two slots are blind to the same family in all ten slices, so a peer that kept a secret copy could complete records from any two. That price is paid where data is at risk. For folding it would be paid by nearly every peer, to save time.
No better choice of peers avoids that. When outages overlap, the only peer that has had no slot of some stripe may have another slot in the home. It must then be used, since a second slot is only a last resort.
We tried to have the last resort prefer peers that keep a stripe fit for its home, and then also to give slots back as soon as their owners return. Five runs each left 2 to 14 groups and 2 to 16, against 12 to 16 before. Neither ended it, so neither was kept.
There are never more groups than stripes, and they go as their rows expire.

**Cost.** That weaker guard against a peer which records what it is sent. A new command, which waits until version 3 is finalized. Such slots of a stripe are repaired one after another.

**What is left.** In a cell of under about 35 peers, many outages leave more groups than it needs, which slows queries. **Meanwhile.** Add peers, or set a grace that outlasts your outages.
A drain in such a cell [once moved](../version-4-checked.md#every-failure) 1.4 stripes a second, where a fresh one moved 10 to 15. That was not traced.

**Tests.** `tests/test_spares_used_up.py`. Its last test is expected to fail, though the groups do fold back in some runs.
