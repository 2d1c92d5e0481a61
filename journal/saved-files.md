# Reading files as people save them

## The problem

Files from spreadsheets, nfdump and goflow2 were refused with messages that missed the cause, or were loaded wrongly by `load --create` ([bug 580](bugs/580-files-as-people-save-them.md)).
Three things had to stay: what a valid RFC 4180 body stores, the speed of a clean body, and the bytes of a clean file's chunks, whose digests a resumed load compares.

## Two readings

A body is read as plain CSV first. Only if that refuses a value is it read again, from the start, by a reader that looks at a whole record before it stores any of it.
A property test checks that a body's rows are the same under both.

Two other designs were considered and not built:

- **One loop that recovers from a bad field.** By then the row's earlier fields are in Arrow's builders, which cannot be shortened. Looking at each record first would tax clean bodies.
- **Rewriting the file in `load`.** HTTP would have needed its own copy, and `--bad-rows` would no longer have lines as they were.

`front/examples/decode_speed.rs` reads 100,000 rows (13 MB) 15 times. The machine had about seven runnable threads a core, so wall time varied fivefold and said nothing.

| | before | after |
| --- | --- | --- |
| instructions a row of plain CSV, by callgrind | 5,519 | 5,525 |
| CPU ms for all 15, from `perf`'s samples: median of five runs (range) | 726 (627 to 1,139) | 630 (560 to 1,029) |
| instructions a row of the same CSV under a title | refused | 11,521 |

The difference in CPU time is noise. The second reading has not been tuned. A body whose first odd value is near its end pays for both readings.
`load` also searches each plain chunk three times with `memmem`, for its notes. That was not measured.

## What is skipped, and what is not

A line is skipped only if it looks like no row **and** cannot be stored as one. So `Total` in a time column is skipped, and `Total` in a `VARCHAR` is a row.
The hard case was `,,,`. A spreadsheet means nothing by it, but an empty field is NULL by the interface, and a data frame writes its row of NULLs just so. Skipping it would have dropped rows that are stored today.
It stays a row if the table can hold it, and `load` says so. `--create` makes one full column `NOT NULL` when it sees such lines, which gives the clean file's result and shows in the definition.

Spaces after commas are part of a `VARCHAR` in RFC 4180. But a header with such spaces was always refused, so the header decides, column by column, and no stored value changes.

## Values with two readings

Accepting semicolons alone would have brought a new wrong number: a German `12.000` is a valid 12. So a number or date with two readings follows the unambiguous ones of its body, and is refused without any.
Reading `13/01/2027` and refusing `01/02/2027`, each by itself, was simpler, but would have refused most such files.
The evidence is the append's and not the file's, because a peer sees only the append. A long log can therefore stop at a chunk whose days are all under 13. `--bad-rows` halves a chunk to find its bad rows, and so may set aside a row whose evidence was in the other half.

## What failed

Each of 78 variants of a small CSV file and 40 of NDJSON went through HTTP, `load` and `load --create`. Two mistakes of the first version showed:

- With `-` for NULL, a line of units such as `,,-,-` became a row. A line of only dashes is now refused.
- `--create` made text of `13/01/2027` in JSON. It now stops and says why.

Still refused, with the line and column: CR alone as a line's end, headers of two rows, `Src Port` for `src_port`, a spreadsheet's serial dates (which `--create` takes for numbers), negatives in brackets, and bare `NaN` in JSON.
