# 1203. `load` dropped good rows, called them expired, and succeeded

**Fixed.** An independent tester of a table's life found it. A retention was lengthened while a chunk with dates such as `01/12/2026` was on its way. The load said that it had all 801 rows, and had 601.

**Cause.** The refused chunk was halved in search of its closed times. A half with only unclear dates failed, and all that was taken out was counted as expired.

**Fix.** The halves inherit [the chunk's one reading](../one-reading-for-a-file.md), as for bug 1001. The load also fails if that search takes out a row for any other reason than its time.

**Cost.** None.

**Tests.** `tests/files/test_load_drops_good_rows_as_expired.py`.
