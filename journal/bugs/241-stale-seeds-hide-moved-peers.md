# 241. After peers had moved, a blackout left the cluster down

**Fixed.**

**How it showed.** 14 of 18 peers were moved to other addresses, one at a time. After a blackout they never found each other. When all 18 were moved, the last never rejoined.
Found by a tester of the operator's tools.

**Cause.** At each start, the seeds' addresses in the peer's file replaced those in the roster on its disk.

**Fix.** Both are tried in turn, the roster's first.

**Cost.** One dial in vain to each voter, after all have been given other ports at once.

**Tests.** `test_a_blackout_after_peers_have_moved` in `test_changed_addresses.py`.

**Attacked.** Sixteen peers moved onto each other's addresses, singly and at once, and onto new ones with staggered starts. Each time they survived a blackout with four out.
