# 36. PostgreSQL, the shell and the console did not say that rows had expired

**Fixed.**

**How it showed.** A count since 2000 was that of 90 days, with no word of it.

**Cause.** Only the reply over HTTP had the horizons, and its readers dropped them.

**Fix.** The port sends a notice for each table with a horizon, the shell prints a line under the answer, and the console lists it among the
facts.

**Cost.** None. Grafana shows no notices.

**Tests.** `test_an_answer_says_from_when_it_has_rows` in `test_postgres_answers.py` and `test_sql_command.py`, `test_console_horizon.py`,
and the scenario `postgres-horizon`.

**Attacked.** Thirteen statements on the port, plain and prepared: through a view, a subquery, joins, a cursor and `EXPLAIN ANALYZE`, and over expired times only. Each got its notice, but for a join to no rows,
which never reads the table. The shell was only read.
