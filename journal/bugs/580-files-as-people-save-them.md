# 580. Ordinary CSV and JSON files were refused, or loaded with wrong types and extra rows

**Fixed.**

**How it showed.** Semicolons, padding, a title, times without seconds and a JSON array were refused, with messages that missed the cause. `load --create` made a column text for one `n/a`, stored a repeated header and totals as rows, took a first row for the header, and made a table that refused the JSON it was guessed from.

**Cause.** Only RFC 4180 and NDJSON were read. `--create` used another CSV reader than the peers, and any odd value widened its guess to `VARCHAR`.

**Fix.** See [the design](../saved-files.md). A line that is a valid row of an existing table is still stored, whatever it looks like.

**Tests.** `tests/files/test_saved_files.py`, and the transcripts in `front/src/body/tests.rs`.
