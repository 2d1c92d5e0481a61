# 3283. `remove` let a peer go whose spool it could not read yet

**Fixed.** An independent tester of the operator's tools found it. The peer had started while a file of its spool gave read errors. Status named no listener, and `remove` said to delete the directory.

**Cause.** Files that had not been read were left out of the report, and a peer that had not listed its spool reported an empty one.

**Fix.** Unread files are reported as records for an unknown table, since 1970, so `drain`, `remove` and a bill wait for them. A peer counts as unheard until it has listed its spool.

**Cost.** A file that can never be read holds up `remove` until it is deleted, or the peer is stopped.

**Test.** `test_remove_waits_for_a_file_that_cannot_be_read`.
