# 1607. Full disks purged a row that had arrived past its retention while expiry was held

**Fixed.** An independent tester who recorded clients under faults found it. After a `recover`, a row of 30.5 days went into a table that keeps 30. It was purged within 45 s of `RESUME EXPIRY`, when the disks filled.

**Cause.** The fix of [bug 1593](1593-late-row-purged-by-full-disks.md) went by the horizon that is due, and none is due during a hold.

**Fix.** It goes by the one that would be due but for the hold.

**Cost.** As for 1593.

**Tests.** `test_and_one_that_arrived_so_while_expiry_was_held` in `trash/test_full_disks_beside_a_late_row.py`.
