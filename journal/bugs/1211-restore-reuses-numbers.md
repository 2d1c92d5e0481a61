# 1211. After a restore, a snapshot has another answer, and a table's id names another table

**Partly fixed.** Found by an independent tester who recorded clients while the operator worked. A snapshot that had answered 20 answered 18,000, and an append with a former table's id was stored in the new one.

**Cause.** Only `recover` made snapshots and ids leap. A restored cluster went on counting where its backup ended.

**Fix.** After every blackout the numbers that clients see, and the ids of new tables, [leap ahead by the clock](../restores.md). The log itself does not. To leap that had been tried first, and could destroy the catalog.

**Cost.** After its first blackout a cluster's snapshots and new ids have 14 digits. Each blackout adds an entry to the log, and 16 bytes to every view. A change is answered only once its peer's view has it.

**Attacked.** A second tester found that a ticket from an abandoned `recover` lay in the future, and was taken for a fresh one. Any ticket from the future is now refused, and so is a `recovered_at` that a restore has undone.
The tester also restored a backup of version 2. Its peers may return until `finalize`, and show clients the places in the log. So only the log itself could leap there, which they cannot follow.

**What is left.** After a restore of a backup from before the upgrade to version 3 was finalized, later snapshots and tables' ids are used again, for other rows. **Meanwhile.** Take a new backup after `finalize`, or have clients forget the snapshots and ids that they know.

**Tests.** `recovery/test_ids_after_a_restore.py`, and those of `records::numbering`.
