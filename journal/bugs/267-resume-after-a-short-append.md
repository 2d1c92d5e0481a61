# 267. `--resume` refuses rows that were added after a short last append

**Fixed.**

**How it showed.** Found by a tester of the clients. 250 rows were loaded in appends of 100. `--resume` with 150 more was refused, as if the input had changed. Nothing wrong is stored, but operating.md lets unsent rows be added (promise 70).

**Cause.** The mark has a count of chunks and one digest, and does not say where a short chunk ended. With more rows the third chunk is cut longer.

**Fix.** If the last chunk under the mark does not match, a resumed load tries each of its prefixes, and splits it after the one that does. Later resumptions must split there too, so the place is saved
in a producer of its own before the mark moves on (`FormerEnd`). A chunk's digest no longer depends on what follows it: that of text leaves out the last line's end, and that of Arrow and Parquet is of the values.

**Cost.** A resumed load takes one more producer, and one for each time that its input has grown. Arrow and Parquet are digested row by row. A load that an earlier build began is refused.
A change goes unnoticed once in 2^40 for each row of the last chunk: one in ten million at 100,000 rows.

**Tests.** `test_resume_with_more_rows.py`.
