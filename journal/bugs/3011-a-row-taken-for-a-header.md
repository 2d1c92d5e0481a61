# 3011. `load` took a row for a header, and dropped it

**Fixed.** An independent tester of the clients found it. In a file of one column, an append that began with the row `name;site` lost that row, and the load succeeded.

**Cause.** Each append searched for its header anew, and took the real one for a title above a wider one.

**Fix.** The header is found once for a file. Each part is read with that separator, and with its first line as the header (`front::body::csv::part`). It costs nothing.

**Test.** `test_an_appends_first_row_is_no_header`.
