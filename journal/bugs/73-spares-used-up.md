# 73. A small cell uses up its spares, and its groups multiply

**Partly fixed.** A test of repeated outages found it. On 18 peers, four were away for longer than the grace, and came back. Then another died, and its stripe stayed degraded with 17 peers up.
On 20 peers, eight outages left up to 12 groups, which did not fold back. The check of promises also met it with drains alone: three were cancelled and three others begun, and one of those did not end.

**Cause.** A peer that had had one slot of a stripe never got another (`records::clashes`). So a stripe outlasted only as many replacements as its cell had peers beyond 14. Stripes with different pasts also need different groups.

**Fix.** No rule of sight allows a second slot: for three to eight families, no two slots are blind to the same family in all ten slices. So invariant 1 changed, from what a peer is ever shown to what it holds, which is what the brief asks.
When a stripe would stay short of a fragment, or with two on one machine, the failure detector has its former holders erase their old copies and their stashes of it (`peer::upkeep::vacate`).
The catalog forgets the slot of one that has, and placement goes on as it always did. An old disk that brings the fragment back is reported like one that `recover` forgot.
A peer that kept a secret copy could join its two slots. So this is not done for a drain or to fold groups, where no data is at risk.

**Cost.** That weaker guard against a peer which records what it is sent. A new command, which waits until version 3 is finalized. Such slots of a stripe are repaired one after another.

**What is left.** In a cell of under about 35 peers, many outages leave more groups than it needs, which slows queries. After many outages or drains, a drain can wait although peers are idle, and status counts `stripes.stranded`. **Meanwhile.** Add a new peer. Or stop the draining one, and its fragments are rebuilt on the idle peers.

**Tests.** `tests/test_spares_used_up.py`. Its last test is expected to fail, though the groups do fold back in some runs.
