# 1042. `CREATE OR REPLACE VIEW` changes a column's type

**Fixed.** An independent tester of an analyst's work saw an untouched view go from 07:00 to 17:00.

The catalog compares only the names that answers show, which several types share. The peer now binds the old text beside the new, and refuses a change of the real type (`sql::bind::views`).

Test: tests/views/test_replaced_view_changes_a_type.py.
