# The same job through each interface

**The problem.** Stored answers had never been timed, and COPY, replaced look-up tables and shippers' bodies only through some interfaces, or with an unoptimised binary.

`tools/interfaces.py` runs each through all that offer it, and checks the rows. These are medians of three runs of a5d66328, on 14 peers with 12 cores of a very busy machine.
The answer has as many groups as the table has rows, with four columns. Waits are in ms, and include the start of a command or of psql.

| job | through | 100 rows | a million rows (range) | peers' CPU-s for those | the command's |
| --- | --- | ---: | ---: | ---: | ---: |
| `SELECT` | HTTP | 14 | 1,451 (1,213 to 1,556) | 1.5 | |
| | psql | 92 | 2,050 (1,635 to 2,068) | 1.7 | 0.4 |
| | `sql --format csv` | 24 | **3,105** (2,636 to 3,147) | 1.5 | **1.5** |
| `COPY` | psql | 62 | 1,481 (1,320 to 1,740) | 1.6 | 0.1 |
| `INSERT` | HTTP | 22 | 1,058 (1,056 to 1,240) | 1.3 | |
| | psycopg | 24 | 1,165 (1,113 to 1,228) | 1.3 | |
| | `sql` | 52 | 1,258 (1,219 to 1,356) | 1.5 | 0.0 |
| `CREATE TABLE AS` | HTTP | 73 | 1,063 (995 to 1,529) | 1.4 | |
| | psycopg | 63 | 1,207 (1,143 to 1,291) | 1.5 | |
| | `sql` | 87 | 1,383 (1,242 to 1,412) | 1.8 | 0.0 |
| replacing a look-up table | HTTP | 56 | 709 (494 to 740) | 0.7 | |
| | `load` | 154 | 764 (722 to 829) | 1.2 | 0.3 |
| plain NDJSON | HTTP, one body at a time | 21 | 2,286 (2,261 to 2,728) | 1.8 | |
| | `load` | 122 | 1,520 (1,477 to 1,881) | 2.0 | 1.2 |
| with epoch times and an ignored object | HTTP | 17 | 3,078 (2,594 to 3,431) | 2.3 | |
| | `load` | 117 | 1,632 (1,551 to 1,752) | 2.5 | 1.6 |
| the same as an array | HTTP | 27 | 3,171 (2,892 to 3,624) | 2.9 | |
| | `load` | 98 | 1,623 (1,552 to 1,813) | 2.3 | 1.8 |

We had expected stored answers to be the slow ones, since each value may be cast twice. But storing an answer takes less than sending it, and the top of its profile is the grouping.

## The worst gap: printing

`shardcount sql` took as long to print an answer as 14 peers took to compute it, and twice as long in its default format. It told a number from a string by trying to read it as one, which built an error for each number.
It also made several strings for each value, and for a table one for each character. Now values are borrowed from the reply, and written into one buffer. Those changes were not timed apart,
but `json` gains only by the borrowing.

| a million rows as | the command's CPU-s before, in three runs | after, in turn | peak MiB before | after |
| --- | --- | --- | ---: | ---: |
| `table` | 3.55, 3.05, 3.31 | 0.94, 0.98, 1.09 | 542 | 486 |
| `csv` | 1.43, 1.77, 1.60 | 0.59, 0.66, 0.63 | 340 | 286 |
| `json` | 0.77, 0.67, 0.71 | 0.55, 0.58, 0.59 | 361 | 297 |

Tables and CSV are the same to the byte. The floor is about psql's 0.15 s for a COPY. The reply is still parsed twice and held whole, which the limit of a million rows bounds.

## Gaps that stay

- **A small `load` takes 80 to 100 ms more than one request.** It fences eight producers and looks at its table several times, so that it can be [resumed](resuming-loads.md). That was read in the code, and not traced.
- **Reading JSON takes over a microsecond a row,** and `load` does it once more to check. The profile is flat, and mostly `serde_json`'s.

## Files as people save them, again

74 variants of a CSV file and 30 of NDJSON went through `load` and `load --create`. None was misread into a table that existed.
`--create` takes a spreadsheet's serial dates for numbers and `$1200.50` for text, and prints the definition that it guessed. CR alone as a line's end is still refused.
Two messages were mended. A bare `NaN`, which Python writes, got "expected one whole JSON object". And an unknown column's error did not name `--ignore`.

## Real clients, again

All 50 steps of `tools/clients` were alike. PostgreSQL 15's `postgres_fdw`, tried once, imported the schema, read a look-up table, and pushed sums down.
Grafana itself has still not been run.
