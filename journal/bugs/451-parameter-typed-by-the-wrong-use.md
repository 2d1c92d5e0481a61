# 451. A parameter that is written twice takes its type from the wrong use

**Fixed.**

**How it showed.** Found by a tester of the clients. In `SELECT count(*) FILTER (WHERE ts >= $1) FROM t WHERE day >= $1`, the parameter was a date and lost its time of day. In PostgreSQL it is a timestamp.
Likewise asyncpg sent 0 for 0.5 in `SELECT sum(load * $1) FROM t WHERE k > $1`. That breaks promises 14, 76 and 78, and is what was left of [171](171-parameter-with-two-types.md).

**Cause.** The first use that was bound decided. PostgreSQL comes to the select list before `WHERE`, to `HAVING` before the keys, and to a subquery only where it stands. The binder does each the other way round.

**Fix.** The uses are noted in PostgreSQL's order (`Unbound` in `sql/src/bind/parameters.rs`). If the first calls for another type of number or of time than the parameter was given, the statement is described again with that type.

**Cost.** Such a statement is parsed and bound once more. Where the select list calls for an integer or a date and `WHERE` for more, the parameter now loses its fraction or its time of day, as it does in PostgreSQL.

**Tests.** `test_parameters_written_twice.py`.

**Attacked.** A tester found that a use in a window's keys now came before `WHERE`, and one in `GROUP BY` before `ORDER BY`. PostgreSQL comes to both later, and now so does the binder.
The next found that this mend took twice as long for each window inside another, that `DISTINCT ON` had come before `GROUP BY`, and that a frame's size could no longer be a divisor too. All three have tests.
A frame's size therefore counts where it is written, though PostgreSQL comes to it last.

**The rest.** A frame's size now gives its parameter a type only if no other use does. `tests/numeric` has the tests.
