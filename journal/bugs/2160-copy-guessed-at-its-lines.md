# 2160. COPY left out some lines without a word, and refused some sound rows

**Fixed.** A comparison of about 100 small bodies with PostgreSQL found it, before any release had `COPY FROM`.
A line that did not fit was left out if it looked like totals, a header or an unused row, and the `COPY` succeeded. PostgreSQL refuses it.
A sound row was refused if it said `Total` beside the sum of the rows above, or had the columns' names for values. So was a column of numbers such as `1.234` between semicolons.

**Cause.** `COPY` is read by the reader of saved spreadsheets, with all its guesses. That reader makes a remark on each line that it leaves out, and `COPY` dropped the remarks.

**Fix.** Where the statement gives the layout, every line with the right number of fields is a row, and the separator says nothing about decimal marks.

**Test.** `test_no_line_is_taken_for_a_header_or_totals` in `tests/clients/test_copy_in.py`.
