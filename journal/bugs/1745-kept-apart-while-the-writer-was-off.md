# 1745. An acknowledged append became uncertain for good, though its writer had a receipt

**Fixed.** On a crowded machine, two tests killed all peers just after an acknowledgement, and started the writer later than the others. The last append was kept apart as uncertain, and stayed there when the writer came back. The same happened if `recover` put the writer back into another cell.

**Cause.** No member had heard of the commit, so the writer had the only [receipt](../receipts.md). A search took the silence of a peer for the lack of one, and asked no peer of another cell that had no pieces.

**Fix.** A search asks the whole cluster about the pieces for which its own cell has no receipt. It keeps none apart while a listed peer has not told, unless that peer is down and being removed. Their rows count as unreadable meanwhile, and no purge ends the salvage.

The price is that those pieces are not repaired until the silent peers have started or been removed. Keeping them apart at once and moving them later would spare that, but an append cannot be taken out of a stripe, nor out of a table that has been restored.

**Tests.** `test_an_append_waits_for_the_peer_that_may_have_its_only_receipt` and `test_the_only_receipt_may_be_in_another_cell` in `recovery/test_uncertain_rows.py`.
