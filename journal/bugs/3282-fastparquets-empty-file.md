# 3282. fastparquet's file without rows ended a load

**Fixed.** An independent tester found it, as a part of bug 3073. The file was called "not a plain Parquet file".

**Cause.** Its empty list of row groups names no kind of element, and parquet 59.3.3 refuses that.

**Fix.** If a file that is nothing but a footer is refused, that one byte is filled in (`front::body::parquet`). This can go with a later release of the library.

**Test.** `test_an_empty_part_as_fastparquet_writes_it`.
