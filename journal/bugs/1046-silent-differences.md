# 1046. Values differ from PostgreSQL's without a word

**Partly fixed.** Reviews of the documents and the journal found underflow giving 0, hour 7 for `TIMESTAMP '09:15+02'`, and more.

**Cause.** They were documented, and left.

**Fix.** Underflow is an error, as there. A cast of a literal with an offset to `TIMESTAMP`, and a qualified name in `USING`, are refused, but not in a view, since stored views must open.
An `exp` under 1e-28 has every digit. Its series was once given up as too slow, and now runs in 128 bits.

A zone that was given at login goes by three rules (`sql::bind::login_zone`). Instants are followed through subqueries, unions, windows and series.
- A constant instant's date or time of day, and any instant as a `TIMESTAMP`, are refused unless they are the same as in UTC. Honoured, `ts >= now()::TIMESTAMP` would shift a window over a column that holds UTC.
- A column or a view stays in UTC.
- All else is honoured: an instant as text, a constant date or midnight taken as an instant, the length of a day or a month, and the date of a column's instant. To refuse `now() - INTERVAL '7 days'` would fail dashboards twice a year.

Constants were first told apart by their values alone. In London's winter a local midnight then passed for an instant, so it has a mark.

**Why four differences cannot go.** In each, two programs send the same bytes. One follows the released manual and works, and the other expects PostgreSQL. Matching PostgreSQL gives the first another result, and a refusal stops it.
- `ts >= now()` from JDBC, also in a view, and `ts >= '2027-01-04T09:00+02:00'`. Appends turn offsets into UTC, so PostgreSQL's reading selects other rows than the first program means.
- `BEGIN; CREATE TABLE ...; ROLLBACK`, which a pool sends for a program that never commits. To drop the table could also destroy rows that others have had confirmed. The rollback warns.
- A long string for a `VARCHAR(n)`. No value is changed, and the tables that exist do not have their *n*.
- A time in nanoseconds, as shippers send it. Rounded, it could leave its hour and day, and a retry would get another digest after an upgrade.

**Not done.** Keys, extremes and rollups' sheets hold one zero. Two would take new states, and older sheets would then answer otherwise than a scan of the same snapshot.
A decimal has the scale of its type, so `CASE WHEN a THEN 1.50 ELSE 0 END` is `0.00`. In both cases the numbers are equal.

**Cost.** A statement that underflows fails. Under a login's zone so does `now()::TIMESTAMP`, and `current_date` while the two dates differ. What is honoured there has changed its value, to PostgreSQL's.

**What is left.** Unlike in PostgreSQL, columns and views are in UTC whatever time zone is given at login, an offset in a bare string counts, an aggregate turns `-0` into `0`, `VARCHAR(n)` is not enforced, a stored time is cut to the microsecond and not rounded, and `CREATE` outlasts a `ROLLBACK`. **Meanwhile.** Write `AT TIME ZONE` for local times, and drop such a table yourself.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`, `tests/times/test_zone_*.py` and `tests/numeric/test_digits_of_logarithms.py`.
