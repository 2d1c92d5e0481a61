# 581. A Parquet file whose footer says 0 rows was loaded without its rows

**Fixed.**

**How it showed.** `load` and HTTP reported success with 0 rows, for a file whose row groups held three.

**Cause.** The library limits its batches to the footer's total.

**Fix.** A file whose two counts differ is refused.

**Tests.** `tests/files/test_saved_files.py`.
