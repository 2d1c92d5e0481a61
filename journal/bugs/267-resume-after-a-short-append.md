# 267. `--resume` refuses rows that were added after a short last append

**Open.**

**How it showed.** Found by a tester of the clients. 250 rows were loaded in appends of 100. `--resume` with 150 more was refused, as if the input had changed. Nothing wrong is stored, but operating.md lets unsent rows be added (promise 70).

**Cause.** The mark has a count of chunks and one digest, and does not say where a short chunk ended. With more rows the third chunk is cut longer.

**Fix.** None has been tried. Every later resumption must cut at the same row again, so the catalog would have to keep each such place.
The mark has no bits to spare, and a further producer holds only one number, so that takes a producer for each time that the file has grown, and a new order in which they are saved.

**Tests.** `test_resume_with_more_rows.py` is expected to fail.
