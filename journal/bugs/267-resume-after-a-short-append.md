# 267. `--resume` refuses rows that were added after a short last append

**Fixed.**

**How it showed.** Found by a tester of the clients. 250 rows were loaded in appends of 100. `--resume` with 150 more was refused, as if the input had changed. Nothing wrong is stored, but operating.md lets unsent rows be added (promise 70).

**Cause.** The mark has a count of chunks and one digest, and does not say where a short chunk ended. With more rows the third chunk is cut longer.

**Fix.** If the last chunk under the mark does not match, a resumed load tries each of its prefixes, and splits it after the one that does. Later resumptions must split there too, so the place is saved
in a producer of its own before the mark moves on (`FormerEnd`). A chunk's digest no longer depends on what follows it: that of text leaves out the last line's end, and that of Arrow and Parquet is of the values.

**Cost.** A load takes two more producers if it is resumed, one for each resumption, and one for each time that its input has grown. A resumption asks for each of them, and fails if there is no room for a new one. Arrow and Parquet are digested row by row. A load that an earlier build began is refused.
A change goes unnoticed once in 2^40 for each row of the last chunk: one in ten million at 100,000 rows.

**Tests.** `test_resume_with_more_rows.py`.

**Attacked.** A tester found that the first fix could store rows twice. A loader was killed while the mark of its last 50 rows was on its way. The file grew by 30, and a resumed load stored
all 80 as that chunk. Then the old mark arrived, and replaced the new one if its digest was the greater. The next resumption split the chunk after 50 rows, and sent the other 30 again.
With a file that shrank and grew again, rows were left out instead. Now each run saves its marks under a producer of its own, beginning with the one that it found, before it sends anything.
The mark with the most chunks counts, and of equals the later run's. `test_the_mark_of_a_killed_run_arrives_after_the_next_run` has both cases.

A second tester paused a loader, resumed its load, and woke it. With a mark of its own nothing stopped it, so it lost or doubled rows, and ended well. Now a producer counts the runs, and each run checks after
every mark that it is the last. That costs one more commit for each append of a load.
A third started two resumptions at the same moment, which took the same number and both went on. Each now adds a random lot to its claim, so at most one does. That last change has not been attacked.
