# 2285. A crash after a commit lost the batch's counts for a companion

**Fixed.** It needed a leader of version 3, or a table with no room for columns. The batch could have waited in the spool for hours.

**Cause.** The counts were written after their rows were committed, since a replayed file would otherwise have given them twice. The next run found the batch stored, and deleted it.

**Fix.** They are written first, and go to the companion only once the batch is committed. A run that replayed a batch used to take over the counts that it found on its disk.
Since [bug 2400](2400-counts-kept-on-two-copies-of-a-disk.md) it keeps its own, and the others are dropped.

**Test.** `test_counts_are_kept_before_their_rows_and_not_again_with_them`.
