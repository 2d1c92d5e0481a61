# 1043. `SHOW CREATE TABLE` gives a statement that makes another view

**Fixed.** An independent tester of an analyst's work added a column, made a view again from what was shown, and got other values under the same names.

**Cause.** A stored view does not see later columns. Its text, which was shown as it had been written, does.

**Fix.** In what is shown, also by `pg_get_viewdef`, each table or view that has grown gives way to a subquery of its former columns (`sql::syntax::narrow`). One rule thus covers `*`, `NATURAL` and bare names.
An independent tester of the fix found `AS tWHERE` for `"t"WHERE`. A blank now follows the alias.

**Cost.** The text that is shown can be longer than what was written.

**Tests.** `tests/views/test_shown_view_after_add_column.py`.
