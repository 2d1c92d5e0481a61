# 1049. A line of totals, a repeated header or a title was stored as rows

**Limit.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** `Total,3` doubled a sum. A header in a table of text became a row. Under the title `Alarm`, whole lines were stored in the column `alarm`.

**Cause.** Whatever fitted the table was a row, and the first line that named a column was the header.

**Fix.** A line of one value is a title if the next names several columns. An exact copy of the header is refused. So is a labelled line that has the sum of the rows above it, also across a load's appends. Refusing by the label alone was rejected, since `Total` and `sum` are real values.
The sum may be off by what the rounding of its terms explains.
In `load`, a last line needs only a word such as `All` that no other row has. A tester broke a first form, which took such a word in any line: rows named `rx_packets_total` were refused. It needs no label at all if chance cannot explain its sum: three terms of one sign or more, and three digits that are not trailing zeros, in a series that does not double.
A line such as `,,` is a spreadsheet's unused line, or a data frame's row of NULLs. So `load` stops at one, and takes `--empty-rows`. Skipping it by default was rejected, since that would lose the data frame's rows.
A tester of the fix found that the sum depended on which decimal mark had been seen so far, that one line of totals condemned every labelled row, and that a peer could refuse what the loader had passed. Both readings are now added up, each line is judged by its own sum, and the loader sends such rows as Arrow.
A tester of the clients found that a footer hid the totals above it, and that the last row of each append was taken for the file's. A line with only a first field of text now does not count, and the loader looks ahead in a file.
It does not wait for a pipe, where any append may therefore be the last.
Over HTTP a second header in another order was a row, and swapped the rows below it. A line of nothing but different columns' names is now refused. `load` asks only for most of them, but a shipper cannot correct a refused row.

Over HTTP an empty line is refused in every body ([why](../rules-for-csv.md)). Until version 4 it was refused only in one that had a spreadsheet's marks: CRLF, and also a byte order mark, a title or semicolons. None of those three is RFC 4180.
That missed plain exports, tabs, and files that were saved on Unix.

A second author sent 131 variants of two files through `load`, and 59 over HTTP, as people and spreadsheets save them. Only the lines of `,,` over HTTP were stored as rows that they are not.
Refusing those only at a body's end was weighed, and so was a count of them in the reply. Neither ends the case.

**Cost.** A true row that looks like totals or a header needs NDJSON or Arrow. A load of rows of NULLs needs `--empty-rows store`.
A program gets `bad_rows` for a row of only NULLs in CSV. So does `load --empty-rows store` of an earlier version.

**The limit.** A line that fits the table is a row. `c,3` below `a,1` and `b,2` may be totals or a true row. It is stored, as are totals under an unknown label over HTTP, and in `load` if their sum is small or round. Delete lines of totals.

**An attempt to refute it.** A tester looked for evidence outside the line. CSV keeps no formula or style, and the file `a,1`, `b,2`, `c,3` is byte for byte the same from a counter and from a sum.
Refusing every last line that is a sum would refuse that ordinary file, so the argument holds.

**Tests.** `tests/files/test_title_taken_for_the_header.py`, `test_one_reading_for_a_file.py`, `test_unused_lines_over_http.py` and `test_files_stored_wrongly.py`. That tester's cases are in `tests/files/test_totals_and_guesses_across_appends.py`, and the later one's in `test_files_misread.py`.
