# 1644. `load --bad-rows` set aside some second headers of the table's own columns

**Fixed.** An independent tester of the clients found it. The load ended well, and had stored `tx` as `rx`.

**Cause.** The check of [bug 1542](1542-second-header-with-other-columns.md) did not see a line past a flaw in its quotes, and looked for a joined header only past the first one's width.
It also asked for most of the first header's names, which a narrower table lacks, and knew no other names in a file of one column.

**Fix.** A line that cannot be read ends a load if its text ends in another header. So does a line of only names, if one stands where it cannot be stored and is not that column's own.

**Cost.** A bad row of that form must be deleted by hand.

**Tests.** `test_a_second_header_of_the_tables_columns_ends_a_load` in `tests/files/test_files_misread.py`.
