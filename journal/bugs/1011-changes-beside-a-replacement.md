# 1011. Changes beside a look-up table's replacement were confirmed and lost

**Fixed.** A review of the project's documents appended a row between `draft` and `replace`, and it went with the old version. An independent tester of the clients raced `ALTER TABLE IF EXISTS` with a replacement, and sent the table's own id as the draft's. Both were confirmed and did nothing.

**Cause.** A replacement compared only columns. A change that missed the old id took the table for dropped. Any table passed for a finished draft of its own id.

**Fix.** From version 3, rows that the table took since its draft was begun fail the replacement. A change whose table has a successor gets `overloaded`. A repeated `replace` is confirmed only if that id once was a draft's and, from version 3, the count of rows fits. A first fix asked the trash for that, so a purge made it refuse true repetitions. It now asks the catalog's list of former tables.
That left a table that had been replaced before. It has its former draft's id, so sending its own id was the very request that had replaced it. Refusing that while another draft waits was rejected: it refuses true repetitions, and misses a slip whose draft a rival has dropped.
From version 3 clients know a draft by its id plus 10^15, so the two requests differ. `table_id` takes either number. So does `load`: a tester finalized an upgrade during a replacement, and the load took its draft for dropped.

**Cost.** A table that takes appends all the time cannot be replaced. A draft from before the upgrade was finalized has no mark, so a repetition of its `replace` afterwards gets `bad_request`, which names the snapshot of the replacement.

**Tests.** `test_changes_beside_a_replacement.py`, `durability/test_acknowledged_and_gone.py`, `golden/test_replacement_across_finalize.py`.
