# 3400. A power cut soon after a restore lost the restored rows, and later ones

**Fixed.** An independent tester of the operator's tools followed the manual on loop devices: `cp -a`, `restore`, a start and an append. After a loss of power the stripes had no fragments. The acknowledged append had joined the backup's open stripe, so it was lost too, and no backup had it.

**Cause.** A peer took every file that it found for durable. That holds for what it wrote itself, and not for a copy that is still in the kernel's cache.

**Fix.** Whoever locks a peer's directory syncs its file system first. That is `restore` and every start, so it also covers copies that go back without `restore`, and a directory that was moved.
To sync each file instead would take a call for each of a year's fragments.

**Cost.** A start waits for whatever else is unwritten on that file system.

**Test.** `recovery/test_power_cut_after_a_restore.py`.
