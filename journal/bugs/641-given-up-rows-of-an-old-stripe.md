# 641. Rows that joined a stripe from before the upgrade could not be restored

**Fixed.**

**How it showed.** A cluster of f03f0682 was upgraded, took 6,000 rows, and was recovered to a snapshot after the upgrade. All 6,000 were `undecodable_rows`.

**Cause.** One piece of version 2 left its stripe without an edition for good. Every stripe that is open at an upgrade has such pieces.

**Fix.** Columns and labels only grow. So the edition of a piece that was born after the old pieces' commits covers those too.

**Tests.** `golden/test_recover_soon_after_an_upgrade.py`.
