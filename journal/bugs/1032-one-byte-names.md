# 1032. A fragment of an abandoned history passes for a folded stripe

**Partly fixed.** Found by an independent tester of the operator's tools. After a restore, one peer with a later disk made answers wrong.

**Cause.** A restored catalog gives out its ids again, and a folded stripe kept one byte of its digest.

**Fix.** From version 3 on, a fold keeps 39 bits. A spare bit of each volume says which width it has, so no stored type changed. A random leap of the ids was rejected: a cell has too few to leap far at every start.

**Cost.** Four more bytes for each folded stripe, which about doubles their memory.

**What is left.** A stripe that was folded before the upgrade to version 3 was finalized keeps a short name, so a disk from a history that a restore abandoned can pass for it. **Meanwhile.** Empty the directory of every peer that a restore leaves out, and discard later backups.

**Tests.** `recovery/test_backup_of_an_abandoned_history.py`, and `no_other_version_passes_for_a_stripe_that_was_folded_under_version_3` in `records`.
