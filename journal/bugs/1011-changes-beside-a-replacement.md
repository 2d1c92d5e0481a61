# 1011. Changes beside a look-up table's replacement were confirmed and lost

**Partly fixed.** No confirmed row or column is lost. One slip can still be confirmed and do nothing. A review of the project's documents appended a row between `draft` and `replace`, and it went with the old version. An independent tester of the clients raced `ALTER TABLE IF EXISTS` with a replacement, and sent the table's own id as the draft's. Both were confirmed and did nothing.

**Cause.** A replacement compared only columns. A change that missed the old id took the table for dropped. Any table passed for a finished draft of its own id.

**Fix.** From version 3, rows that the table took since its draft was begun fail the replacement. A change whose table has a successor gets `overloaded`. A repeated `replace` is confirmed only if that id once was a draft's and, from version 3, the count of rows fits. A first fix asked the trash for that, so a purge made it refuse true repetitions. It now asks the catalog's list of former tables.
A table that was replaced before has its former draft's id. Sending that id is the very request that replaced it, whose repetition is promised the same reply, so no rule can refuse it.

**What is left.** `replace` with the table's own id in the place of its draft's gets the reply of the previous replacement and does nothing, unless `rows` differs from that one's. **Meanwhile.** Send the `id` that `draft` gave, or use `load --replace`.

**Cost.** A table that takes appends all the time cannot be replaced.

**Tests.** `test_changes_beside_a_replacement.py`, `durability/test_acknowledged_and_gone.py`.
