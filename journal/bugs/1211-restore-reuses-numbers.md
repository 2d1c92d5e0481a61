# 1211. After a restore, a snapshot has another answer, and a table's id names another table

**Partly fixed.** Found by an independent tester who recorded clients while the operator worked. A snapshot that had answered 20 answered 18,000, and an append with a former table's id was stored in the new one.

**Cause.** Only `recover` made snapshots and ids leap. A restored cluster went on counting where its backup ended.

**Fix.** A peer notices that its directory is a copy, and with five such voters the log leaps to the present time. [The design](../restores.md) says what else was weighed.

**Cost.** One more election after a restore, and one round of calls when a process first leads. Moving or `chown`ing five stopped voters' directories counts as a restore, and fails the loads that are running.
Snapshots then have 16 digits. The stripes that were not folded in the backup stay so.

**What is left.** Snapshots and ids are still used again if whole disks are rolled back, as by a snapshot of a VM, or if the backup is from before the upgrade was finalized. **Meanwhile.** Make an empty file `restored` in each `dir` before you start its peer. With so old a backup, stop all clients first.

For the second before the leap, the few snapshots that follow the backup's last also give the backup's answer.

**Tests.** `recovery/test_ids_after_a_restore.py`.
