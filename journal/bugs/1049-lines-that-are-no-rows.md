# 1049. A line of totals, a repeated header or a title was stored as rows

**Partly fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** `Total,3` doubled a sum. A header in a table of text became a row. Under the title `Alarm`, whole lines were stored in the column `alarm`.

**Cause.** Whatever fitted the table was a row, and the first line that named a column was the header.

**Fix.** A line of one value is a title if the next names several columns. An exact copy of the header is refused. So is a labelled line that has the sum of the rows above it, also across a load's appends. Refusing by the label alone was rejected, since `Total` and `sum` are real values.
The sum may be off by what the rounding of its terms explains.
A line such as `,,` cannot be skipped or refused: the interface defines it as a row of NULLs, and data frames write such a row in that way.
A tester of the fix found that the sum depended on which decimal mark had been seen so far, that one line of totals condemned every labelled row, and that a peer could refuse what the loader had passed. Both readings are now added up, each line is judged by its own sum, and the loader sends first a row that only seems to be its append's total.

**Cost.** A true row that looks like totals or a header needs NDJSON or Arrow.

**What is left.** A spreadsheet's empty line of CSV, such as `,,`, is stored as a row of NULLs. A line of totals with an unusual label is stored as a row too. **Meanwhile.** Make one column `NOT NULL`, so that empty lines are skipped, and delete lines of totals.

**Tests.** `tests/files/test_title_taken_for_the_header.py`, `test_one_reading_for_a_file.py` and `test_files_stored_wrongly.py`. That tester's cases are in `tests/files/test_totals_and_guesses_across_appends.py`.
