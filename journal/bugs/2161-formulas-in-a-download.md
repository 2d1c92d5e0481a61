# 2161. The console's download let a log's text become a formula

**Fixed.** A value such as `=SUM(1,2)` was saved as it was, and a spreadsheet runs that when it opens the file. Whoever sends traffic can choose some of a log's text. The manual only advised importing the file as text.

**Fix.** A text or a column's name that begins with `=`, `+`, `-` or `@`, also after white space, is saved with a `'` before it. Quotes alone do not stop a spreadsheet. Numbers are unchanged.
The cost is that such a text differs from the stored one. The shell's CSV, which programs read, stays exact.

**Test.** `test_a_download_has_no_text_that_a_spreadsheet_would_run` in `tests/clients/test_what_the_console_keeps.py`. It reads the file; no spreadsheet was run.
