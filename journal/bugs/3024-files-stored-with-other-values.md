# 3024. Files were confirmed, and stored with other values

**Partly fixed.** An independent review of the known issues found five forms, and a tester of other projects' reports a sixth.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| `12` was stored for `12345`, from a log that was being written | A last line needs no end | `load` stops before such a line if the file has grown, or a process has it open for writing (`load::writers`). It never reads on after one | The load fails, and is resumed |
| With `--bad-rows`, the rest of a value after a backslash and a line's end became a row | No field went on past its line | With `--quoting backslash` it goes on, as in `COPY` and MySQL. Without, both lines are one bad row | A true row after a text that ends in a backslash is set aside too |
| With `--bad-rows`, rows under `place,95th,99th` went into the first header's columns | A name had to begin with a letter | An ordinal or a class such as `5xx` is a name too, outside a column of text. Any letters after digits were tried first, and stopped at ordinary bad rows such as `b,error,5x` | None |
| `Total,317` with the exact sum was stored amid the rows of a body | A peer looked only at the last line | The plain reading gives way at any such label | A body with such a label is read twice |
| `COPY` of one column kept `\N` and its escapes, as `.txt` or `text/tab-separated-values` | Only the name `.tsv` ruled out RFC 4180 | Only the name `.csv` and `text/csv` stand for it | One quoted column from a pipe needs `--quoting csv` |

Refusing every last line without an end was rejected, since RFC 4180 allows it and editors write it. A lease would show the writers of other containers too, but NFS refuses leases as if there were a writer.

**What is left.** Both are the same bytes from two writers.

- `COPY`'s text with an empty string and no NULL is pandas' file with a NULL ([1828](1828-empty-strings-of-copy.md)). It is read as the latter, with a note that names `--quoting backslash`, under which it loads back exactly.
  Refusing it would refuse every file between tabs that lacks a text.
- A half-written line from a pipe, or from a writer that `load` may not see, is a finished file without a last line end.

**Tests.** `tests/files/test_parts_of_lines.py`.
