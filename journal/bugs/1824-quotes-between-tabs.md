# 1824. In tab-separated text, a quote swallowed rows

**Fixed.** One message began with `"`, and a later one ended in `19"`. Of 5 rows, `load` stored 2 and reported success. What `COPY ... TO STDOUT` wrote loaded back with `\N` for NULL and each backslash doubled.

**Cause.** CSV's rules were applied whatever the separator.

**Fix.** Between tabs or bars each line is a row, and a text that quotes or escapes would give another meaning is refused. `--quoting`, or `quoting` over HTTP, says how the file was written. See [the options](../rules-for-csv.md#quoting-between-tabs-and-bars).

**Cost.** A spreadsheet's tab-separated file with a text in quotes now needs `--quoting csv`. For `COPY`'s empty strings, see [1828](1828-empty-strings-of-copy.md).

**Tests.** `tests/files/test_tab_separated_text.py`.
