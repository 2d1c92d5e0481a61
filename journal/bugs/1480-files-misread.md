# 1480. `load` misread three kinds of CSV, and succeeded

**Fixed.** An independent tester of the clients found it.

| how it showed | cause |
| --- | --- |
| `--create` split `site;port;price, EUR` over `Oslo;1;9,5` at the commas | It took the first separator that fitted |
| With `--bad-rows`, the rows under a second header in another order were stored swapped. In a table of text they were without it | A header was known only in the same order |
| `--create` rounded a later number into a guessed `DOUBLE` | The check saw neither a decimal comma, nor a row named `sum` |

**Cause.** Each check knew only the plainest form.

**Fix.** `--create` stops if two separators fit. A line that has most of the header's names in other places ends a load, and is not set aside. The check of guessed columns sees each value as it will be stored, and each line that may be a row.
A tester of the fix found that a separator counted though it split a quoted name, and that a header was missed if its first two names were new. Both are mended.

**Cost.** A true row of the header's own names needs NDJSON or Arrow. For HTTP see [bug 1049](1049-lines-that-are-no-rows.md).

**Tests.** `tests/files/test_files_misread.py`.
