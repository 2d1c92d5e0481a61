# 3287. `COPY FROM` dropped a first U+FEFF, and misread spaces between values

**Fixed.** An independent tester of the clients found both.

**Cause.** `COPY` shares the reader of files, which drops a byte order mark, and spaces after a closing quote.

**Fix.** The text format without a header keeps its first character, since no spreadsheet writes it. CSV still loses a byte order mark. Spaces after a quote stay if the space is the delimiter.

**Tests.** `tests/clients/test_copy_keeps_values.py`.
