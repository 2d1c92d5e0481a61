# 1542. Rows under a second header went into the wrong column

**Limit.** An independent tester of the clients found it. Under `site,rx,tx` and then `site,rx,drops`, `load --bad-rows` stored drops as `tx`. It also set aside a header that `cat` had joined to a line without an end. And a footer with a date hid totals that ended an append.

**Cause.** The check of [bug 1480](1480-files-misread.md) knew only the first header's names, and saw no field past its width. The loader took any digit for a further row.

**Fix.** [Three fixed rules](../rules-for-csv.md#second-headers) have replaced the first fixes. A misfit of nothing but words ends a load, also with `--bad-rows`.

**The first fixes.** The check knows all the table's columns, also after a `#`, and looks at the surplus fields. Digits in a first field of text show no further row.
A line that cannot be a row, and is mostly known names beside unknown ones, ends a load too. So does a joined header that differs only in its first name.
So does a line of different words, some of them names, if most are names in their own places, or if one is and two words stand where none can be stored. A date that is alone in its line shows no further row.

**Wrong guesses.** A second tester found those two gaps, and that the first fix stopped too much: it took `port #` for `port`, and one surplus word for a joined header.
A third found that a name in any place was too little: the bad row `b,down,unknown` under `host,up,down` ended a load.

**Cost.** A bad row such as `c,failed,timeout` must be corrected or deleted before `--bad-rows` goes on, or needs `--one-header`. A true row of words that are mostly its table's column names needs NDJSON or Arrow.
A true last row of only a date no longer counts as a row, so a row that looks like totals and ends the append before it is refused.

**The limit.** In a table of text, `site,from,to` under `site,src,dst` may be a second header or a true row. A line that fits is a row, unless most of its words are names of the table's columns. Load each part of such a file by itself.

Two forms are the same case. A joined header in a table of text has the bytes of a row with a comma too many. And with `--bad-rows`, a header of names such as `50%` has those of a bad row such as `c,10ms,20%`. Both are set aside. A header with a name such as `95th` [ends a load](3024-files-stored-with-other-values.md).

**An attempt to refute it.** A tester found that a joined header of unknown names was outside this argument, and ended it ([1826](1826-joined-header-of-unknown-names.md)).
For the rest, only the rows below could show a change of columns, and text of any kind fits a `VARCHAR`. Stopping at every bad row with a letter would leave `--bad-rows` little to do.

**Tests.** `tests/files/test_files_misread.py`.
