# 1040. A snapshot or a table's id that was asked for was ignored

**Fixed.** Independent testers of the clients and of the promises pinned a snapshot by `set_config`, by `/v1/sql?snapshot=N`, and before `CREATE TABLE AS`. Each read the latest. A fence ignored `table_id` in its URL.

**Cause.** Only appends read their URL's parameters. `set_config` accepted the value that `SHOW` gave. The PostgreSQL port passed its pin on only with queries.

**Fix.** Each is refused. One layer refuses parameters on all paths that take a token, but for appends. Bodies about tokens and members refuse unknown keys too. The port also warns of inserted rows that have expired.

**Cost.** A session must give up its pin before it stores an answer.

**Tests.** `test_set_config_of_the_snapshot.py`, `test_stored_answers_on_the_port.py`, `answers/test_small_unchecked_promises.py`.
