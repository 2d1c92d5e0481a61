# 1113. A look-up table's added column did not exist at snapshots from before a replacement

**Fixed.** An independent tester who played a user replaced a table, added a column, and named it at an older snapshot. That got `bad_sql`.

**Cause.** A replaced version keeps its own columns, and `ADD COLUMN` changes only its heir.

**Fix.** The binder puts the heir's later columns after the version's own, as NULL. They are hidden, like any added column, from a statement that can do without them.

**Cost.** None.

**Tests.** `lookups/test_added_column_before_a_replacement.py`.
