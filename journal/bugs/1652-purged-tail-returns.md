# 1652. Given-up rows that were purged came back at the next alarm

**Fixed.** An independent tester of the operator's tools found it with two alarms for lost commits, and `PURGE TRASH` in between.

**Cause.** A kept stripe's files still have the forgotten appends that followed it. When a search ended, the catalog forgot that it had taken that tail, but not that the stripe was cut. So the next alarm's search took the tail again.

**Fix.** When a search ends, the stripes that were cut stay marked as salvaged. A `recover` after that clears the marks, so it starts from the same state as before.
Forgetting the cut was considered and not built: by reading, the search would then take the tail's loose pieces singly.

**Cost.** One id in the catalog for each such stripe, until the next `recover`. It changes an effect of version 3.

**Tests.** `test_a_purged_tail_does_not_return_at_the_next_alarm` in `recovery/test_salvage_after_the_alarm.py`.
