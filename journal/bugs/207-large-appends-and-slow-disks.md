# 207. Large appends that wait for a slow disk get `too_few_peers`

**Fixed.**

**How it showed.** In the attack on the fix of [bug 196](196-pieces-pile-up.md), which brought it. On 14 peers, four of them with syncs of 2 s, 11 of 52 bodies of 9 MB were stored at the first try, where all had been.
The rest got `too_few_peers`, though every peer was there. Promise 58 has work that does not fit wait, or get `overloaded`. Nothing is lost, and on 18 peers all were stored.

**Cause.** A member takes only 16 MiB of large pieces at a time, so fewer share a sync. A writer does not tell a piece that waits for its turn from a member that does not answer.

**Fix.** A writer notes which pieces have waited over a second for their turns. If its 25 s run out with such a piece unsynced, while the members that it awaits answer and none says that its disk is failing, the append gets `overloaded`.
A delivery also looks round at least twice a second. An old one looked so seldom that one brief silence of a member ended it, with `too_few_peers`.

The member's bound is unchanged. More turns while there is room would not be safe, since the member's own append may take that room a moment later.

**Cost.** None of its own. That of bug 196 stays: in the case above 28 of 52 bodies were stored at the first try, and the rest got `overloaded` two or three times. All were stored after 97 s, on a busy machine.
A disk that hangs also gets large appends `overloaded`, until its peer finds that it is failing.

**Tests.** `test_large_pieces_that_wait_for_slow_disks_are_not_called_too_few_peers` in `test_starved_peers.py`. The next one guards against the fix's own risk: a frozen member is still `too_few_peers`.
