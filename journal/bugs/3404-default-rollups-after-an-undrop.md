# 3404. After `UNDROP`, a repeated `CREATE TABLE IF NOT EXISTS` brought back dropped default rollups

**Fixed.** An independent tester of the operator's tools found it. It came with the fix of [3070](3070-a-table-without-its-defaults.md), and was in no release. No answer was wrong.

**Cause.** The rollups are dated as their table is, so that a later drop stands. `UNDROP` dates the table anew.

**Fix.** A table that has come back gets none. It has the rollups that it had.

The same tester ran `restore` on a moved copy of a `host` directory, whose files still named the original's directories. The command now says which directory it has declared.

**Test.** `summaries/test_defaults_after_a_timeout.py`.
