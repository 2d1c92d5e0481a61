# 1542. Rows under a second header went into the wrong column

**Partly fixed.** An independent tester of the clients found it. Under `site,rx,tx` and then `site,rx,drops`, `load --bad-rows` stored drops as `tx`. It also set aside a header that `cat` had joined to a line without an end. And a footer with a date hid totals that ended an append.

**Cause.** The check of [bug 1480](1480-files-misread.md) knew only the first header's names, and saw no field past its width. The loader took any digit for a further row.

**Fix.** The check knows all the table's columns, also after a `#`, and looks at the surplus fields. Digits in a first field of text show no further row.
A line that cannot be a row, and is mostly known names beside unknown ones, ends a load too. So does a joined header that differs only in its first name.
So does a line of different words, some of them names, if most are names in their own places, or if one is and two words stand where none can be stored. A date that is alone in its line shows no further row.

**Wrong guesses.** A second tester found those two gaps, and that the first fix stopped too much: it took `port #` for `port`, and one surplus word for a joined header.
A third found that a name in any place was too little: the bad row `b,down,unknown` under `host,up,down` ended a load.

**Cost.** A true row that consists mostly of its table's column names needs NDJSON or Arrow, even `r1,errors,packets` under `host,metric,unit` if the table has columns `errors` and `packets`.
In `load` so does `a,b,x` under `a,b,c` in a table of text, as `b,a,x` did before.
A line of units that repeats a name in its place, as `name,bytes,ms,percent` under `site,bytes,latency,loss`, ends a load with `--bad-rows` too, and must be deleted.
A true last row of only a date no longer counts as a row, so a row that looks like totals and ends the append before it is refused.
No attempt was made on what is left: `site,from,to` in a table of text may be a true row, and a line of unknown names looks like a bad row such as `c,failed,timeout`.

**What is left.** A second header with names that the table lacks is missed if half of its names or more are unknown and it fits the columns as a row. With `--bad-rows` it is also missed if all are unknown, or if half or more are and either none is in its own place or under two stand over columns that are not text. So is one of a single name, such as `,tx,`. The rows below it go into the first header's columns. **Meanwhile.** Load each part of such a file by itself.

**Tests.** `tests/files/test_files_misread.py`.
