# 3005. Soon after a restore, one old disk takes the catalog back to the backup

**Fixed.** Found by an independent review of the design. Four voters were late at a restore, and the others acknowledged an append. After a blackout four others were late, and one had its directory as `restore` had left it. `count(*)` missed the row.

**Cause.** Whether the restored catalog had served was a vote. Five peers that had not seen it serve had all logs cut at the fifth best.

**Fix.** A log shows by its term that it was written since the restore, and is then not cut. See [the present history](../present-history.md), also for the cost.

**Tests.** `test_an_old_disk_beside_late_voters_does_not_take_a_restored_cluster_back` in `recovery/test_restore_with_later_directories.py`, and those of `consensus::seat::restored`.
