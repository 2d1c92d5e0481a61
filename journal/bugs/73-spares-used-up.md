# 73. A small cell uses up its spares, and its groups multiply

**Open.** No fix is possible while invariant 1 stands, and a slot is one peer's.

**How it showed.** On 18 peers, four were away for longer than the grace, and came back. Then another died, and its stripe stayed degraded with 17 peers up.
On 20 peers, eight outages left up to 12 groups, which did not fold back.

**Cause.** A peer that has had one slot of a stripe never gets another (`placement::clashes`).

**Why it cannot be mended.** Each slot is blind to one family of each slice, and which one differs from slot to slot. A peer that has had two slots may have been shown every family of some
slice, and so complete records. In the test each of the 17 living peers has had a slot, and none has had the dead peer's. Swapping does not help: whoever fills the empty slot gets a second one.
The groups multiply for the same reason, since stripes with different pasts need different members. That costs only time, and there are never more groups than stripes.

**The argument was checked.** For three to eight families, no two slots have the same blind family in all ten slices, so any second slot can complete records. With two families, slots 0, 2 and 8 see alike, and so do 1, 7 and 9,
but the other eight store parity, and a second parity solves one slice more. So some slot would still be left unfilled. A record of what each peer was really shown would only put it off, until queries have shown each all that it may see.
The one way out is to give the families of the empty slot to different idle peers, each of which may see its share. A group would then no longer be 14 peers, which the catalog, repair and every route rely on.

**The true threshold.** A stripe outlasts as many replacements as its cell has peers beyond 14. A returning peer can always take its own slot back. A new peer ends it.
`docs/promises.md` said "many faults", and now says this.

**An attempt.** Commit 7b9bd3a3 gave a peer that had erased its old slot another, as a last resort. Its tests on real peers passed, and so did one whole run of the simulation.
It was taken out again as the likeliest cause of [bug 1262](1262-stripe-lost-in-the-simulation.md).

**What is left.** A cell of under about 35 peers can use up its spares while they are idle. Repair and drains then stop, so four more losses can lose a stripe, and groups multiply. **Meanwhile.** Add a new peer when status counts `stripes.stranded`.

**Tests.** `test_spares_used_up.py`, both expected to fail. The groups do fold back in some runs: in two of five on a busy machine.

The check of promises also met it with drains alone. On 18 peers, three were cancelled and three others begun, and one of those did not end.
