# 1046. Values differ from PostgreSQL's without a word

**Partly fixed.** Reviews of the documents and the journal found underflow giving 0, hour 7 for `TIMESTAMP '09:15+02'`, and more.

**Cause.** They were documented, and left.

**Fix.** Underflow is an error, as there. A cast of a literal with an offset to `TIMESTAMP`, and a qualified name in `USING`, are refused, but not in a view, since stored views must open.
An `exp` under 1e-28 has every digit. Its series was once given up as too slow, and now runs in 128 bits.

Under a zone that was given at login, an expression that reads an instant's date or time is also bound by that zone's clocks, and is refused unless both readings are the same (`sql::bind::login_zone`). So the zone changes no value.
To refuse every conversion was weighed, but `date_trunc('month', day)::DATE` and `current_date` at noon are right as they are, and to refuse `now() - INTERVAL '7 days'` would fail dashboards twice a year.

Three more kinds of constant are worked out in both zones, and refused only if the two values differ (`sql::bind::zoned_constants`): a part of an instant's text, as in `left(now()::TEXT, 10)`,
an instant that is compared with a date or a local time, and the epoch of an instant's midnight. The zone's value is thrown away, so it can meet no column.
The whole text and the midnight itself are still answered in UTC: the first names the right instant, and dashboards compare columns with the second.
So is any other reading of them, as an independent tester showed: `now() - date_trunc('day', now())`, `now() - DATE '2027-01-01'`, `left(now() || '', 13)`, and forms with `LIKE`, `IN`, `IS DISTINCT FROM` or `greatest`. No check of those has been built.

**What failed.** A later attempt honoured the zone wherever no column is involved: an instant as text, a constant date beside an instant, the length of a day, and the instants of subqueries and series.
An independent tester broke it in four ways, and it was undone. What is converted can meet a column later: `ts < least(DATE '2026-01-05', now())` counted 53 rows, where both PostgreSQL and UTC count 48.
A value such as `coalesce(day, now())` is a local time in some rows and an instant in others. So a statement must honour the zone everywhere or nowhere.

**Why three differences cannot go.** In each, two programs send the same bytes. One follows the released manual and works, and the other expects PostgreSQL. Matching PostgreSQL gives the first another result, and a refusal stops it.
- `ts >= now()` from JDBC, also in a view, and `ts >= '2027-01-04T09:00+02:00'`. Appends turn offsets into UTC, so PostgreSQL's reading selects other rows than the first program means.
- `BEGIN; CREATE TABLE ...; ROLLBACK`, which a pool sends for a program that never commits. To drop the table could also destroy rows that others have had confirmed. The rollback warns.
- A time in nanoseconds, as shippers send it. Rounded, it could leave its hour and day, and a retry would get another digest after an upgrade.

The interface settles none of these outright. It has appends take RFC 3339 into a `TIMESTAMP` of microseconds, which speaks against refusing finer digits, but does not say how they go.
It has DDL visible everywhere once it is answered, so a `CREATE` cannot wait for its `COMMIT`. It is the manual that says that digits are dropped, that an offset counts, that `CREATE` stays, that `-0` becomes `0`, and that *n* is not enforced.

**Left to try.** None of this has been built. New tables could keep the *n* of a `VARCHAR(n)` and refuse longer strings. That takes a new format, and would stop a program that makes its table and relies on the manual.
Keys, extremes and rollups' sheets hold one zero. Two would take new states, and older sheets would then answer otherwise than a scan of the same snapshot.
A decimal has the scale of its type, so `CASE WHEN a THEN 1.50 ELSE 0 END` is `0.00`. Such a choice could be held as a `numeric`, which has a scale for each value, but its column would lose its scale. In both cases the numbers are equal.

**Cost.** A statement that underflows fails. Under a login's zone so does `now()::TIMESTAMP`, and `current_date` while the two dates differ, and `extract(epoch FROM date_trunc('day', now()))`, even in a difference of two such epochs that is the same in both zones.

**What is left.** Unlike PostgreSQL, a time zone that is given at login is ignored for columns, views, the instants that a subquery gives, an instant as text, a date or a midnight taken as an instant, and the length of a day, an offset in a bare string counts, an aggregate turns `-0` into `0`, a decimal has its type's scale, `VARCHAR(n)` is not enforced, a stored time is cut to the microsecond and not rounded, and `CREATE` outlasts a `ROLLBACK`. **Meanwhile.** Write `AT TIME ZONE` for local times, and drop such a table yourself.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`, `tests/times/test_zone_*.py` and `tests/numeric/test_digits_of_logarithms.py`.
