# 207. Large appends that wait for a slow disk get `too_few_peers`

**Open.**

**How it showed.** In the attack on the fix of [bug 196](196-pieces-pile-up.md), which brought it. On 14 peers, four of them with syncs of 2 s, 11 of 52 bodies of 9 MB were stored at the first try, where all had been.
The rest got `too_few_peers`, though every peer was there. Promise 58 has work that does not fit wait, or get `overloaded`. Nothing is lost, and on 18 peers all were stored.

**Cause.** A member takes only 16 MiB of large pieces at a time, so fewer share a sync. A writer does not tell a piece that waits for its turn from a member that does not answer.

**Fix.** None has been tried. Bug 196's fix stays, since passing the limit of memory was worse. A writer could tell that it waited for a turn and say `overloaded`, and a member could give as many turns as it has room for.

**Tests.** `test_starved_peers.py::test_large_pieces_that_wait_for_slow_disks_are_not_called_too_few_peers` is expected to fail.
