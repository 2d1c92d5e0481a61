# 1745. An acknowledged append became uncertain for good, though its writer had a receipt

**Fixed.** On a crowded machine, two tests killed all peers just after an acknowledgement, and started the writer later than the others. The last append was kept apart as uncertain, and stayed there when the writer came back. The same happened if `recover` put the writer back into another cell.

**Cause.** No member had heard of the commit, so the writer had the only [receipt](../receipts.md). A search took the silence of a peer for the lack of one, and asked no peer of another cell that had no pieces.

**Fix.** At first a search waited for the receipts of every peer in the cluster, and the pieces went unrepaired meanwhile. Now five members sync a receipt before the acknowledgement. Any ten holders include one of them, so that wait is gone.

**Test.** `test_an_acknowledged_append_needs_neither_its_writer_nor_the_feed` in `recovery/test_uncertain_rows.py`.
