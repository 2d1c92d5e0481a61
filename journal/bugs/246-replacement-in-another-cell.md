# 246. A dead peer's replacement joined another cell

**Fixed.**

**How it showed.** In three cells of 14 a peer died, and a machine was added. It joined another cell, so the stripes stayed stranded and `remove` stayed refused.
Found by a tester of the operator's tools.

**Cause.** Newcomers went to the smallest cell, in which the dead and the draining were counted too.

**Fix.** Only peers that are up and not draining count. A newcomer still goes to the cell with the fewest, since nothing says whom it replaces.

**Cost.** None.

**Tests.** `test_a_replacement_joins_the_cell_of_the_dead_peer` in `test_retiring_peers.py`.

**Attacked.** In three cells, the replacements for dead, draining and revoked peers joined the right cells.
