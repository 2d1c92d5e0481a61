# 402. A new column's values are stored in an old one whose name differs only in case

**Fixed.**

**How it showed.** Found by a tester of the core. A table had `mb`, and got `"MB"`. An append to `MB` at another peer was acknowledged, and its values were stored in `mb`. That breaks promises 9, 19 and 47.

**Cause.** A small append is read by the schema that its peer knows, and the catalog is asked only if that fails. It did not fail, since a name that matches none exactly is matched without regard to case.

**Fix.** `ADD COLUMN` refuses such a name (`Schema::with_column`). Senders may have been using it for the old column, so it would also have changed the meaning of their appends.

**Cost.** Columns whose names differ only in case must be made together with their table.

**Tests.** `test_a_column_that_makes_no_sense_is_refused` in `test_add_column.py`.
