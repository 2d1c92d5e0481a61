# 341. `pg_size_pretty` was NULL for every value

**Fixed.**

**How it showed.** Found by a tester of the clients. `pg_size_pretty(sum(bytes))` gave NULL, and the sum was dropped from the statement.

**Cause.** Every call stood for NULL, which was meant for the sizes of tables that psql's `\dt+` asks for.

**Fix.** Only a call on one of the catalog's sizes does (`sql/src/system/functions.rs`). Any other is `unsupported`. The functions that describe the catalog's objects, such as `pg_get_userbyid`, still give one value whatever their argument.

**Cost.** None.

**Tests.** `test_plain_sql.py`.
