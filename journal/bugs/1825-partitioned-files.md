# 1825. Partitioned files lost a column

**Fixed.** `load` of `site=Oslo/part.parquet`, as pyarrow writes it, stored `site` as NULL in every row, with no note. `--create` left the column out.

**Cause.** The loader never looked at a path, and a column that a file lacks is NULL.

**Fix.** Such a folder fills its column, in every format (`load::partition`). Its value is part of a resumed load's digest, and lines that are set aside keep their folders.
A folder without a column gets a note and no refusal: `year=2027/month=1` as a rule only repeats a time that the files have.

**Cost.** A load of such files that version 3 began cannot be resumed, since its rows lack the column. Folders without names, as in `Oslo/part.parquet`, say nothing of their column.

**Tests.** `tests/files/test_partitioned_files.py`.
