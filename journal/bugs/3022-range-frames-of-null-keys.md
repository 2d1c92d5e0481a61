# 3022. A `RANGE` frame that ends at `n PRECEDING` is wrong for NULL keys beyond 8,192 rows

**Fixed.** An independent tester who tried other projects' reports saw 6,384 of 10,000 NULL keys count 6,384 rows in place of 10,000.

**Cause.** DataFusion 55 takes such a frame to be complete once it has the current row. But the frame of a NULL has all its peers, and some of those may be in the next batch.
The same holds for NaN, the infinities, and a double so large that `n` does not change it.

**Fix.** Below such a window, batches are cut only between rows that differ (`sql::above::ties`).
The operator that keeps all rows would be right too, but has a lower limit of rows, so some queries that are answered today would be `too_large`.

**Cost.** One copy of the window's input, a batch at a time. Rows that tie are held together, within the window's limit of memory.

**Not done.** DataFusion's other later fixes of wrong results have not been gone through.

**Tests.** `tests/answers/test_frames_that_end_early.py`.
