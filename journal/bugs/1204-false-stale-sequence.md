# 1204. A peer that had missed a change of a table gave a false `stale_sequence`

**Fixed.** An independent tester of a table's life paused a peer for a moment, added a column, and sent it the retry of an append with that column. 57 of 60 got `stale_sequence`.

**Cause.** A body that did not fit the peer's old definition was compared with the producer's record by its bytes alone, and that verdict was taken as final.

**Fix.** Bytes are compared only after the table has been read afresh, and the body does not fit that either.

**Cost.** None.

**Tests.** `producers/test_retries_across_changes_of_a_table.py`.
