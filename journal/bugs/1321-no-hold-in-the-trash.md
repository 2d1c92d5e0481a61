# 1321. `recover` put no hold on the retention of a table in the trash

**Fixed.** Found by an independent tester of the operator's tools. The table had been brought back and given a longer retention in the lost end. It came back with the shorter one, and status did not list it.

**Cause.** The hold covered only the tables in use.

**Fix.** It covers the trash too.

**Cost.** None.

**Tests.** `test_the_retention_of_a_table_that_was_in_the_trash_is_held_too`.
