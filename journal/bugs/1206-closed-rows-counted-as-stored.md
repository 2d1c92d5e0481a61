# 1206. A resumed load counted rows as stored that it had set aside for their times

**Fixed.** An independent tester of a table's life found it. The load said that it had both of two rows, with one stored, and emptied the file of bad rows.

**Cause.** The notes do not say which rows were left out, and every row of a stored chunk that was not set aside once more was counted. A shorter retention opened closed times again.

**Fix.** Since [bug 1004](1004-acknowledged-and-deleted.md) a purged time stays closed. A row with a closed time was either left out or has been purged, so it is never counted as stored, and the load says how many there are.

**Cost.** The count of a resumed load falls as its old rows are purged.

**Tests.** `tests/files/test_resume_and_the_file_of_bad_rows.py`.
