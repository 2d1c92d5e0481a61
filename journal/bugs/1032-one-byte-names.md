# 1032. A fragment of an abandoned history passes for a folded stripe

**Fixed.** Found by an independent tester of the operator's tools. After a restore, one peer with a later disk made answers wrong.

**Cause.** A restored catalog gives out its ids again, and a folded stripe kept one byte of its digest.

**Fix.** From version 3 on, a fold keeps 39 bits. A spare bit of each volume says which width it has, so no stored type changed. A random leap of the ids was rejected: a cell has too few to leap far at every start.
Stripes that version 2 folded get their bits back once the upgrade is finalized. One peer of each cell asks the members for their names, and proposes those on which ten agree. The leader asks again, since a false name would make a stripe unreadable (`peer::upkeep::widen`).
It cannot be done sooner, since version 2 has no room for the names and no message to ask for them.
A second reader saw that this version still made such folds itself until then. It now proposes none before the upgrade is finalized.

**Cost.** Until then each stripe that is new, or has been moved, takes 360 bytes of the catalog. Four more bytes for each folded stripe, which about doubles their memory. After each start, the first peer of a cell reads through its view's volumes once, some 50,000 stripes a second.

**The rest.** Until the upgrade was final and the names were wide, such a disk could still pass. Now an older cluster is [migrated](../migration.md) before it serves, and no query or rollup reads a stripe by one byte (`query::relay::narrow`). A query waits for the name, or fails with the range.

**Tests.** `golden/test_migration.py`, `golden/test_folding_old_stripes.py`, `golden/test_restored_backup_of_version_2.py`, `recovery/test_backup_of_an_abandoned_history.py`, and `no_other_version_passes_for_a_stripe_that_was_folded_under_version_3` in `records`.
