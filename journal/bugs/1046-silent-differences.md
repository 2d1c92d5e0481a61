# 1046. Values differ from PostgreSQL's without a word

**Partly fixed.** Reviews of the documents and the journal found underflow giving 0, hour 7 for `TIMESTAMP '09:15+02'`, and more.

**Cause.** They were documented, and left.

**Fix.** Underflow is an error, as there. A cast of a literal with an offset to `TIMESTAMP`, and a qualified name in `USING`, are refused, but not in a view, since stored views must open.
Under a zone that was given at login, an expression that reads an instant's date or time is also bound by that zone's clocks, and is refused unless both readings are the same (`sql::bind::login_zone`).
To refuse every conversion was weighed, but `date_trunc('month', day)::DATE` and `current_date` at noon are right as they are. To honour the zone would shift `ts >= now()` for every JDBC client, since columns hold UTC.
Not changed, each for its reason:
- A column beside an instant is in UTC, and so is one beside a string with an offset. That is how appended rows are read. PostgreSQL's reading would select other rows than the client means, and a refusal would stop `ts >= now()` for JDBC.
- A view must mean the same to every reader. A subquery's `TIMESTAMPTZ` may have been made from a local time, and then reads right. To refuse `now() - INTERVAL '7 days'` would fail dashboards twice a year.
- An append cuts a time, so that its row stays in its own hour and day. To round it would also give a retry another digest after an upgrade. `VARCHAR(n)` changes no value, and tools write it unasked.
- An `exp` of a numeric under 1e-28 is computed in doubles, and has 13 right digits. The series was tried again, without its leading zeros. It had every digit, but took a statement over a million groups from 14 s to a minute.
- A decimal has the scale of its type, so `CASE WHEN a THEN 1.50 ELSE 0 END` is `0.00`. The numbers are equal, and only their text differs.
- Keys, extremes and rollups' sheets hold one zero. Two would take new states and formats.
- Drivers open a transaction by themselves, so to refuse `CREATE` in one would stop clients that work. To drop the table at a rollback could destroy others' confirmed rows.

**Cost.** A statement that underflows fails. Under a login's zone so does `now()::TIMESTAMP`, and `current_date` while the two dates differ.

**What is left.** Unlike PostgreSQL, a time zone that is given at login is ignored for columns, views, the instants that a subquery gives, an instant as text, a date or a midnight taken as an instant, and the length of a day, an offset in a bare string counts, an aggregate turns `-0` into `0`, `VARCHAR(n)` is not enforced, a stored time is cut to the microsecond and not rounded, an `exp` under 1e-28 has only 13 right digits, and `CREATE` outlasts a `ROLLBACK`. **Meanwhile.** Write `AT TIME ZONE` for local times, and drop such a table yourself.

**Tests.** `tests/answers/test_admitted_wrong_answers.py` and `tests/times/test_zone_given_at_login.py`.
