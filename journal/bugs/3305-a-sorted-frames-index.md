# 3305. A data frame that pyarrow has sorted gets ids from its old index

**Open.** It was a lead from the fix of [3010](3010-index-of-a-data-frame.md). pandas keeps a named index of evenly spaced integers as a range in the metadata. pyarrow leaves that as it was when it sorts the rows, so each row is stored with another's id. A filtered table is refused, since its length differs.

**Cause.** The file has the bytes of a frame in that order, and pandas reads the same ids from it. So it was first written down as a limit.

**Left to try.** A second reader refuted that: every named range could be refused unless an option accepts it. That would also refuse the files that pandas writes by itself. No fix has been tried.

**Meanwhile.** Call `reset_index()` before you hand the frame to pyarrow.

**Test.** `tests/files/test_index_of_a_data_frame.py`.
