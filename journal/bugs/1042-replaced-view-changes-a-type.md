# 1042. `CREATE OR REPLACE VIEW` changes a column's type

**Fixed.** An independent tester of an analyst's work saw an untouched view go from 07:00 to 17:00.

**Cause.** The catalog compares only the names that answers show, which several types share.

**Fix.** The peer binds the old text beside the new, and refuses a change of the real type (`sql::bind::views`).

**Cost.** Such a change needs a cast, or a `DROP VIEW`.

**Tests.** `tests/views/test_replaced_view_changes_a_type.py`.
