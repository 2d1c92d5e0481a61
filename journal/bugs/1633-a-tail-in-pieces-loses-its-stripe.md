# 1633. A former member deleted the fragment that its given-up pieces had to be joined to

**Fixed.** A developer found it by reading, after [1630](1630-a-tail-deleted-before-its-copy.md), and showed it on real processes. One member had not sealed a stripe's given-up tail, four disks had gone back, and one peer was late.
The first was drained. The search then counted ten holders, and only nine could make their fragments.

**Cause.** During a search a former member kept a fragment only if that had more appends than were kept. This one had the tail in loose pieces, which can be copied only together with the kept fragment.

**Fix.** A peer that has any loose piece keeps such a stripe until every peer of the cell has been searched (`may_have_to_copy`). No piece says which stripe it was in. From the find on, the rule of 1630 holds.

**Cost.** The stripes that were open at the kept snapshot stay on their former members for that long, and repair cannot give those another slot of them. A peer that is down and being drained is not waited for, as in the search itself.
Waiting for the whole salvage was not tried: appends that were cut short keep that open until a purge.

**Tests.** The second of `tests/recovery/test_tails_on_former_members.py`.
