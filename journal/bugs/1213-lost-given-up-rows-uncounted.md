# 1213. Given-up rows on fewer than ten disks were counted nowhere

**Fixed.** An independent tester of the promises emptied five disks of an open stripe. All counts of `salvage` were 0.

**Cause.** Pieces with under ten holders were taken for attempts that had been cut short.

**Fix.** They count as `unreadable_rows`, unless a member lacks the piece and still has others from before the recovery. Counting them all would keep a salvage open after every blackout under load.

**Cost.** An attempt that was cut short may be counted too, above all if its group was formed in the lost end, and the salvage then ends only by `PURGE TRASH`.

**Tests.** The second of `tests/recovery/test_small_remains_of_recover.py`.
