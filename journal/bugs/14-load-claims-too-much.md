# 14. `load` reported success for rows that it had not stored

**Fixed.**

**How it showed.** It printed "has all N rows" for two Arrow streams in one file, for gzip that failed its checksum, for an Arrow file that
was cut short, for CSV that was all taken for a header, and for a table that was made anew meanwhile. `--bad-rows` put a second header among
the rows.

**Cause.** Nothing read on after the Arrow library had stopped. A header without rows was never checked. Appends know a table only by its
name.

**Fix.** `load` reads Arrow to the very end, demands a file's index, refuses what follows a stream, and passes on a decompressor's
errors. A lone header is checked against the table. A table's description has its id: the load compares it before each append and at its
end, and its marks derive from it, so that `--resume` is refused on another table. Bad rows get a file for each header.

**Cost.** One read of the catalog for each append. A load that an earlier version began cannot be resumed. A plain Arrow stream needs no end
marker, so one that is cut exactly between two batches is a whole stream, as CSV that is cut at the end of a line is a whole file.

**Tests.** `test_load_losses.py`.

**Attacked.** Two Parquet files in one, laid out alike, were taken for the first, by `load` and over HTTP. They are now refused (`test_body_values.py::test_two_parquet_files_...`).
21 odd files (bare carriage returns, open quotes, gzip of several members or with junk after it, UTF-16, JSON that is not one object a line) were loaded whole, row by row, and with
`--bad-rows`. Each load failed, or had every record stored or set aside. A line with a quote after a bare carriage return is set aside up to its newline, and what follows is read as rows.
