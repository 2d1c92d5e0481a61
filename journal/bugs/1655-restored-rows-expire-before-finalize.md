# 1655. An old snapshot of a restored table lost rows that expired before the upgrade was final

**Fixed.** An independent tester of the operator's tools restored given-up rows in a cluster of version 2, let one expire and purged it. An earlier snapshot then counted one row less, with no error.

**Cause.** Version 2 notes no times for what a search finds, so a horizon seems to pass no row, and no snapshot is marked as having lost one. The fix of [bug 1019](1019-retention-of-given-up-rows.md) had finalizing note only the rows that had not expired yet.

**Fix.** Finalizing also marks the snapshots of each table that has come from the trash since a recovery, up to its horizon's last move. They get `range_unavailable` once the floor has passed their own horizon.
It does not go by the stripes, since those may have been deleted.

Until then the effects of version 2 are frozen, so a query would have to tell by itself. That was considered and not built: a view does not say which tables came from the trash, and refusing for all would fail sound snapshots of ordinary tables.

**Cost.** Such a table's snapshots from before the upgrade was final may be refused though they lost no row. If one is refused, the error names the times from the year 1 on. It changes an effect of version 3.

**The rest.** Until the upgrade was finalized, those snapshots silently lacked the rows. Now an older cluster is [migrated](../migration.md) before it answers any query, and that marks them.

**Tests.** `test_an_old_snapshot_does_not_lose_restored_rows_that_have_expired` in `golden/test_recover_soon_after_an_upgrade.py`.
