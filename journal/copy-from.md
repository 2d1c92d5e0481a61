# COPY FROM, and what tools ask first

Npgsql, Power BI, Metabase and DBeaver failed on their first statements, and no client could send rows by `COPY`.

## The tools

None of the four could be installed, so about 60 statements were taken from their sources and from published captures, and sent to a cluster and to PostgreSQL 18.
Before, 21 failed, and Power BI's query for types silently gave no row. Now none fails. pg8000, Sequelize, pgjdbc and psql were run themselves, by `tools/clients`.

| problem | options | chosen |
| --- | --- | --- |
| Npgsql joins `pg_proc` to `pg_type.typreceive`, to tell arrays | Rows in `pg_proc` would end its being empty, and only that lets `\df` and JDBC's list of functions pass, whose select lists cannot be run here | A join on such a column reads a list of its own |
| DBeaver selects `i.*` beside columns that the empty tables lack | Every column of a dozen tables; or writing `i.*` out, and then simplifying as for any empty table | The second |
| `has_table_privilege` | The planner does not know the token. Passing its role down would make the catalog differ by token, for one function | It claims only reading, as `is_insertable_into` already did |

## COPY

**Transactions.** `INSERT` is refused in one, since it cannot be rolled back. The same rule would have refused psycopg, psycopg2 and pg8000 as they come, since they send `BEGIN` unasked.
So the rows are read and checked at once, kept in the session, and appended by the `COMMIT`. Two appends cannot commit together, so there is one `COPY` to a transaction.
A query after it would not see its rows, and is refused. The rows keep their share of the intake's budget, and lose it with their connection if another append has to wait after 5 s.

**Reading.** Rewriting the body with a header would have copied it and shifted the lines' numbers. A second parser would have drifted. So the statement gives a `Layout`, and the reader of saved CSV does the rest.
PostgreSQL ignores a header and HTTP goes by it. Where those two readings differ, the `COPY` is refused.

That reader also guessed at totals, second headers and unused rows. A `COPY` has none of those, and is now [read without the guesses](bugs/2160-copy-guessed-at-its-lines.md).

**Budget.** A `COPY` declares no length, and over HTTP such a body takes the whole budget for large bodies. Every `COPY` of over 16 KiB would then run alone. So the first MiB has a budget of its own.

**A wrong guess.** Binary `COPY` seemed to need only a decoder. But asyncpg and pgx first prepare `SELECT * FROM table` to learn the types, and describing that was refused as raw rows. It is now described, and refused only if it is run.

Its speed was not measured.
