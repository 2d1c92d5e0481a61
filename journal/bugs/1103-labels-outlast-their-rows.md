# 1103. Common strings are on every disk, and outlast their rows

**Open.** Found by a review of the project's documents. A subscriber's name was in plain text on all 14 peers after its rows were purged.

**Cause.** A string that is seen some 16 times becomes a label, and labels are part of the table's definition. Nothing records which stripes use a label, and appends under way refer to labels by number.

**Fix.** None was tried.

**What is left.** A string that is common in a column is on every peer's disk until its table is purged, even after its rows have expired. **Meanwhile.** Store a keyed hash of a personal name, and not the name.

**Tests.** `test_a_name_leaves_the_disks_once_its_rows_are_purged` in `theft/test_admitted_leaks.py`.
