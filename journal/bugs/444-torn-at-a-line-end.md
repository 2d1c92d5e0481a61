# 444. `--resume` refuses a row that was torn at a line end

**Fixed.**

**How it showed.** Found by a tester of the fix of [443](443-torn-line-begins-an-append.md). A log was loaded between the CR and the LF of a line of NDJSON, or just after a newline within a quoted field of CSV.
Once the row was whole, `--resume` said that the input had changed. Nothing was lost or stored twice. That breaks promise 70.

**Cause.** A CR by itself counted as a part of the row's digest. And a row counted as torn only if it did not end with a newline.

**Fix.** A last CR is a part of the line's end (`load/digest.rs`), and a last row whose quote is still open is torn (`load/bad_rows.rs`).

**Cost.** None.

**Tests.** `test_a_row_that_was_torn_at_a_line_end` in `test_resume_with_more_rows.py`.
