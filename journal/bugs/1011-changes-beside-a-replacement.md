# 1011. Changes beside a look-up table's replacement were confirmed and lost

**Partly fixed.** No confirmed row or column is lost. One slip can still be confirmed and do nothing.

**How it showed.** A review of the project's documents appended a row between `draft` and `replace`, and it went with the old version. An independent tester of the clients raced `ALTER TABLE IF EXISTS` with a replacement, and sent the table's own id as the draft's. Both were confirmed and did nothing.

**Cause.** A replacement compared only columns. A change that missed the old id took the table for dropped. Any table passed for a finished draft of its own id.

**Fix.** From version 3, rows that the table took since its draft was begun fail the replacement. A change whose table has a successor gets `overloaded`. A repeated `replace` is confirmed only if that draft sent a version to the trash and, from version 3, the count of rows fits.

**What is left.** A table that was replaced before has its former draft's id. Sending that id is the very request that replaced it, and gets that reply, unless the count of rows tells them apart.

**Cost.** A table that takes appends all the time cannot be replaced. A repeated `replace` is refused once the version that it replaced has left the trash.

**Tests.** `test_changes_beside_a_replacement.py`, `durability/test_acknowledged_and_gone.py`.
