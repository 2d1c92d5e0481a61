# 1601. After the alarm for lost commits, a live table's stripe is never repaired

**Fixed.** An independent tester of the fixes to the salvage found it. Forgotten appends had filled and sealed a stripe that had one kept append. It stayed degraded once four disks were replaced, and its rows were lost with the next four.

**Cause.** Members have digests only for the stripe as they sealed it, so that longer one must be rebuilt. Repair tried that only after a `recover`, though the alarm cuts stripes short too.

**Fix.** The condition is gone. Repair asks how the members have stored a stripe whenever they cannot describe it.

**Cost.** An attempt at repair that fails takes up to two more rounds of calls.

**Tests.** The last of `recovery/test_salvage_after_the_alarm.py`.
