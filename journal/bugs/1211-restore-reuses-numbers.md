# 1211. After a restore, a snapshot has another answer, and a table's id names another table

**Fixed.** Found by an independent tester who recorded clients while the operator worked. A snapshot that had answered 20 answered 18,000, and an append with a former table's id was stored in the new one.

**Cause.** Only `recover` made snapshots and ids leap. A restored cluster went on counting where its backup ended.

**Fix.** After every blackout the numbers that clients see, and the ids of new tables, [leap ahead by the clock](../restores.md). The log itself does not. To leap that had been tried first, and could destroy the catalog.

**Cost.** After its first blackout a cluster's snapshots and new ids have 14 digits. Each blackout adds an entry to the log, and 16 bytes to every view. A change is answered only once its peer's view has it.

**Tests.** `recovery/test_ids_after_a_restore.py`, and those of `records::numbering`.
