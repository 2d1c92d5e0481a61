# 3024. Files were confirmed, and stored with other values

**Fixed.** An independent review of the known issues found five forms, and a tester of other projects' reports a sixth.

| how it showed | cause | fix | cost |
| --- | --- | --- | --- |
| `12` was stored for `12345`, from a log that was being written | A last line needs no end | `load` stops before such a line if the file has grown, or a process has it open for writing (`load::writers`). It never reads on after one | The load fails, and is resumed |
| With `--bad-rows`, the rest of a value after a backslash and a line's end became a row | No field went on past its line | With `--quoting backslash` it goes on, as in `COPY` and MySQL. Without, both lines are one bad row | A true row after a text that ends in a backslash is set aside too |
| With `--bad-rows`, rows under `place,95th,99th` went into the first header's columns | A name had to begin with a letter | An ordinal or a class such as `5xx` is a name too, outside a column of text. Any letters after digits were tried first, and stopped at ordinary bad rows such as `b,error,5x` | None |
| `Total,317` with the exact sum was stored amid the rows of a body | A peer looked only at the last line | The plain reading gives way at any such label | A body with such a label is read twice |
| `COPY` of one column kept `\N` and its escapes, as `.txt` or `text/tab-separated-values` | Only the name `.tsv` ruled out RFC 4180 | Only the name `.csv` and `text/csv` stand for it | One quoted column from a pipe needs `--quoting csv` |

Refusing every last line without an end was rejected, since RFC 4180 allows it and editors write it. A lease would show the writers of other containers too, but NFS refuses leases as if there were a writer.

Two forms outlasted those fixes, since two writers give the same bytes. Both are now refused.

| how it showed | fix | cost |
| --- | --- | --- |
| `COPY`'s text with an empty string and no NULL was read as pandas' file with a NULL ([1828](1828-empty-strings-of-copy.md)). A row of only empty strings was even skipped | Between tabs or bars an empty text needs `--quoting`, unless an empty number, time or boolean shows that `COPY` did not write the file | A spreadsheet's or a frame's tab-separated file that lacks only texts needs `--quoting csv` |
| A half-written last line from a pipe became a row | A pipe's last line needs its end. JSON shows its own | `printf` without a last `\n` fails, and is resumed |

**Why `COPY`'s own bytes were not changed.** Its text format has one spelling of the empty string, so a mark could only go elsewhere. These were weighed by reasoning.

| mark | why not |
| --- | --- |
| A last line `\.` | Drivers that give the rows of a copy would give one more, and a load sees it after it has stored the rest |
| A needless escape in the header, as `\id` | PostgreSQL reads it, but pandas and `cut` get a column of that name, and only for some answers |
| Any | The files of PostgreSQL and of earlier versions would still be misread |

So such a file loads exactly or not at all, and the error names the option. `FORMAT csv` loads without one.

**What stays a limit.** A finished file without a last line end has the bytes of one whose writer died, or cannot be seen.
An independent reviewer agreed, and proposed a safer default: stop before every such line unless an option says that the file is finished. It was not taken, since editors and RFC 4180 end files so, and those must load.

**Tests.** `tests/files/test_parts_of_lines.py`.
