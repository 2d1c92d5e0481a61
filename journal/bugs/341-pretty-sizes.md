# 341. `pg_size_pretty` was NULL for every value

**Fixed.**

**How it showed.** Found by a tester of the clients. `pg_size_pretty(sum(bytes))` gave NULL, and the sum was dropped from the statement.

**Cause.** Every call stood for NULL, which was meant for the sizes of tables that psql's `\dt+` asks for.

**Fix.** Only a call on one of the catalog's sizes does (`sql/src/system/functions.rs`). Any other is `unsupported`.

Its siblings dropped their arguments too: `pg_get_userbyid(NULL)` was `admin`, a table that did not exist was visible, and `obj_description(max(oid))` lost its aggregate, and gave a row for each object.
Now `pg_get_userbyid`, `pg_table_is_visible`, `pg_type_is_visible` and `pg_encoding_to_char` look their argument up, and `current_setting(name, false)` fails for a missing setting.
The others are NULL for every object, as there are no comments, defaults or constraints. A query that would lose its last aggregate with a dropped argument is `unsupported`, unless it has a `GROUP BY`.

**Cost.** `pg_encoding_to_char` knows only UTF8, and is NULL for any other number. The catalog does not list all of PostgreSQL's own objects, so any number below 10,000, any table named `pg_...` and any name of a type count as visible.
A bare parameter of `pg_table_is_visible` or `pg_type_is_visible` is text, as it was at first.

**Tests.** `test_plain_sql.py`.

**Attacked.** A tester found that the look-ups refused, or gave NULL for, things that exist: `pg_table_is_visible(tablename::regclass)`, `pg_type_is_visible('int'::regtype)`, `pg_type_is_visible(1184)`.
Now a table that is given by name is looked up by name, without regard to case, and PostgreSQL's own objects are taken to exist. The empty system tables have their owners' columns, for `pg_get_userbyid`.
A dropped aggregate was refused even with `GROUP BY` or `OVER`, where no row changes, and was not refused in `max(oid) = ANY(NULL)`. Now each query is checked once, after it is rewritten.
`current_setting` also takes `'false'`, `(false)` and `'f'::bool` for false.
