# 780. Given-up rows were lost if the kept rows of their stripe had expired

**Fixed.**

The simulation's seed 6420001 with `--alter` left a salvaged stripe at seven fragments. Its rows had joined a stripe that was open at the cut, and the lost end had raised the table's floor above that stripe's kept rows.
The recovered catalog knows only those, so it deleted the stripe, even during the hold. Members then discarded the files that had the given-up appends too. If that came before the search, nothing showed the loss.
It needs a purge within the lost end. Kept rows were never at risk.

- A cut stripe is not deleted until every peer of its cell has been searched, or its tail has been found.
- Members keep the files that a salvaged stripe is copied from, until the salvage ends.

**What that costs.** If the lost end had deleted the cut stripe itself, status counts it as unreadable while any peer of the cell is silent, until that peer is removed or the salvage ends. No query reads it.
Ending the wait at the first search would avoid that, but would lose the rows if five holders were off just then.

`tests/recovery/test_given_up_rows_behind_expired_ones.py` restores no row without the fix. A first form of it, in which all peers answered, passed without the fix: the copies were made before the deletion.
The seed above now passes, but the two rules were not tried apart. A unit test of `records` covers when each rule applies.
