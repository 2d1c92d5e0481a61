# 3008. Status listed 0 rows in the trash, and the purge deleted 78,000

**Fixed.** An independent tester who worked from the manual alone shortened the retention of a summary that was one stripe. Status made the slip look harmless.

**Cause.** Expired rows were counted only if their whole stripe had expired. The rows of folded stripes are rounded, also down: each golden cluster had recorded 5,888 for 6,020 expired rows.

**Fix.** `rows` is an upper bound. A stripe counts whole if it may have an expired row, and the most that rounding can have taken off is added. `shardcount status` says "up to". `stripes` still counts those whose room a purge frees.

**Cost.** The figure can be too high by the stripes that lie across the horizon or the floor. An exact one would take a query for each table at every call of status.

**Test.** `trash/test_what_status_says_a_purge_deletes.py`, and the property of volumes in `records/src/volumes/volume.rs`.
