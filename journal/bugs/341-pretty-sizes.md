# 341. `pg_size_pretty` was NULL for every value

**Fixed.**

**How it showed.** Found by a tester of the clients. `pg_size_pretty(sum(bytes))` gave NULL, and the sum was dropped from the statement.

**Cause.** Every call stood for NULL, which was meant for the sizes of tables that psql's `\dt+` asks for.

**Fix.** Only a call on one of the catalog's sizes does (`sql/src/system/functions.rs`). Any other is `unsupported`.

Its siblings dropped their arguments too: `pg_get_userbyid(NULL)` was `admin`, a table that did not exist was visible, and `obj_description(max(oid))` lost its aggregate, and gave a row for each object.
Now `pg_get_userbyid`, `pg_table_is_visible`, `pg_type_is_visible` and `pg_encoding_to_char` look their argument up, and `current_setting(name, false)` fails for a missing setting.
The others are NULL for every object, as there are no comments, defaults or constraints. An aggregate in an argument that would be dropped is `unsupported`.

**Cost.** `pg_encoding_to_char` knows only UTF8, and is NULL for any other number.

**Tests.** `test_plain_sql.py`.
