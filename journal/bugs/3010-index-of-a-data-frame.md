# 3010. A data frame's evenly spaced index was stored as NULL

**Fixed.** An independent tester found it, from other projects' reports. `set_index("switch_id").to_parquet()` with the ids 1, 2, 3 loaded without a note, and every id was NULL. With 1, 2, 4 they were stored.

**Cause.** pandas keeps such an index only in the schema's metadata, which `load` dropped and a peer did not read.

**Fix.** An index with a name is a column, in Parquet and in Arrow, over HTTP and in `load` (`front::body::frame_index`). Refusing it was rejected, since pandas chooses this form by itself.
A slice or a partition of a frame keeps the range of the whole. If the range is not as long as the file, the values are unknown, and the file is refused unless that name is ignored.

A table that pyarrow has sorted keeps the range too. It has the bytes of a frame in that order, and gets the values that pandas would read.

**Cost.** A table that lacks the column now refuses the file, as it did for any other index. `load` copies an Arrow input with such an index to `TMPDIR`, to count its rows before it sends any.

**Tests.** `tests/files/test_index_of_a_data_frame.py`.
