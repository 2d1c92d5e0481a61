# 170. A column called `user` was read as the session's user

**Fixed.**

`CREATE TABLE logins (user VARCHAR, ...)` was accepted and filled. Then `SELECT user, count(*) ... GROUP BY 1` gave one group, `admin`, and `WHERE user = 'bob'` found nothing. `logins.user` was refused.

In a query the word is a function. PostgreSQL refuses it as a column's name, and our grammar of `CREATE TABLE` did not. The same held for `localtime`, `current_date` and their like.

`user` now means the column if there is one, since logs often have it. The other such words need quotes in `CREATE TABLE` and `ADD COLUMN`, and any word after a dot is a name.

That refusal is all that it costs.

Test: `test_a_column_is_not_taken_for_a_value_of_the_session` in `test_sql_against_postgres.py`.

**Attacked.** With `user` quoted, qualified, ambiguous, as an alias and as a key, and with keywords after `pg_catalog.`. Nothing was wrong.
