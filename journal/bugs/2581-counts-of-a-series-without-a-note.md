# 2581. A copy of a disk that had a batch's counts without its rows doubled the counts

**Fixed.** A run with a drawn series kept counts for a companion, and its first attempt was not committed. A copy that lacked the rows' file sent those counts. The whole disk then sent the rows with new counts.

**Cause.** A drawn series has no note before its first commit. That looks like a producer that was forgotten, whose attempts pass for committed.

**Fix.** A run whose very first attempt would keep counts claims a sequel first, which has a note from its start. That costs one producer. Taking such an attempt for failed would have lost waiting counts after `forget-producers`.

**Test.** `test_a_copy_that_has_counts_without_their_rows_does_not_double_them`.
