# 1542. Rows under a second header went into the wrong column

**Fixed.** An independent tester of the clients found it. Under `site,rx,tx` and then `site,rx,drops`, `load --bad-rows` stored drops as `tx`. It also set aside a header that `cat` had joined to a line without an end. And a footer with a date hid totals that ended an append.

**Cause.** The check of [bug 1480](1480-files-misread.md) knew only the first header's names, and saw no field past its width. The loader took any digit for a further row.

**Fix.** The check knows all the table's columns, also after a `#`, and looks at the surplus fields. Digits in a first field of text show no further row.

**Cost.** A true row that consists mostly of its table's column names needs NDJSON or Arrow.

**Tests.** `tests/files/test_files_misread.py`.
