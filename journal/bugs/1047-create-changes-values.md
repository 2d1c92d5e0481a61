# 1047. `load --create` stored addresses as numbers, and merged values

**Fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** `192.168.178.100` became a `BIGINT`, and made `12.250` in the next column 12,250. `10,2` merged with `10,20`, and `1.1` with a `1.10` in a later append.

**Cause.** Every value was respelt as a number before its type was guessed, and every column counted as evidence. Spellings were compared before they were respelt, and only in the first append.

**Fix.** An address is text, and only columns of numbers are evidence. The load stops where another column would overturn a column's own reading. `infer::Watch` applies the guess's tests to every later append of CSV.
A tester of the fix got a list such as `"80,443"`, NDJSON and a resumed load past the watch. It now covers those, and only a resumption without `--create` lifts it.

**Cost.** `--create` reads CSV once more, on one thread, and keeps up to 2^20 spellings, shared among the columns. Two spellings that both come after that are not compared. A true number that is written in two ways stops the load, which can be resumed.

**Tests.** `tests/files/test_create_changes_values.py`, `test_files_stored_wrongly.py` and `test_one_reading_for_a_file.py`. The review also asked for nanoseconds to be rounded. They are still cut, as `docs/http.md` says. That tester's cases are in `tests/files/test_totals_and_guesses_across_appends.py`.
