# 1593. Full disks purged a row that had just arrived already expired

**Fixed.** An independent tester who recorded clients under faults suspected it by reading, and a developer showed it on real processes. The row was acknowledged with `expired: 1`, and was purged as soon as the disks filled. It is promised a day in the trash.

**Cause.** The fix of [1004](1004-acknowledged-and-deleted.md) spared only the rows behind the table's horizon, which moves only to pass rows. A row ahead of it, but at most one step behind the one that was due, looked as if it had aged.

**Fix.** Such a row's commit marks the table as a shorter retention does, so the next step of the horizon counts as sudden. That begins once version 3 is finalized.

**Cost.** These rows too hold back the purge of later ones for a day ([1214](1214-late-row-keeps-aged-ones.md)).

**Tests.** The first of `trash/test_full_disks_beside_a_late_row.py`.
