# 1214. One late row keeps full disks from purging its table's aged rows

**Open.** An independent tester of the tools for operators found it in the fix of [1004](1004-acknowledged-and-deleted.md). The disks stayed full.

**Cause.** A row that arrives behind the horizon must have its day in the trash, and a table's floor cannot pass over it.

**Fix.** None yet. Letting full disks purge the late row would bring 1004 back. Freeing the stripes after it takes a second floor in the catalog's records.

**Cost.** None.

**What is left.** For a day after a row has arrived already expired, full disks do not purge its table's later expired rows, so appends are refused sooner. **Meanwhile.** Run `PURGE EXPIRED FROM` that table.

**Tests.** `tests/trash/test_full_disks_beside_a_late_row.py`.
