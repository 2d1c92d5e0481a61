# 1211. After a restore, a snapshot has another answer, and a table's id names another table

**Open.** Found by an independent tester who recorded clients while the operator worked. A snapshot that had answered 20 answered 18,000, and an append with a former table's id was stored in the new one.

**Cause.** Only `recover` made snapshots and ids leap. A restored cluster went on counting where its backup ended.

**Fix.** A [leap of the log](../restores.md) mended most of it, and was taken out again since it could destroy the catalog.

**What is left.** After a restore, snapshots and tables' ids from after the backup are used again, for other rows. **Meanwhile.** Have clients forget the snapshots and ids that they know.

**Tests.** `recovery/test_ids_after_a_restore.py`.
