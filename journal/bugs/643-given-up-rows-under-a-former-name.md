# 643. Given-up rows were listed under their table's former name

**Fixed.**

**How it showed.** After `UNDROP TABLE t AS u`, rows that were sent to `u` and given up were in the trash as `t`.

**Cause.** Members write a definition anew only when its columns or labels change.

**Fix.** The catalog takes the name from the table, if that is in use.

**Tests.** `test_they_have_the_name_that_their_table_came_back_under`.
