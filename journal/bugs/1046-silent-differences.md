# 1046. Values differ from PostgreSQL's without a word

**Partly fixed.** Reviews of the documents and the journal found underflow giving 0, hour 7 for `TIMESTAMP '09:15+02'`, and more.

**Cause.** They were documented, and left.

**Fix.** Underflow is an error, as there. A cast of a literal with an offset to `TIMESTAMP`, and a qualified name in `USING`, are refused, but not in a view, since stored views must open.
Not changed, each for its reason:
- JDBC sends its machine's zone at every login. To honour it would shift `ts >= now()`, since columns hold UTC. To refuse what depends on it would refuse that very test, for every such client. A bare string beside a column is the same case.
- Keys, extremes and rollups' sheets hold one zero. Two would take new states and formats.
- Drivers open a transaction by themselves, so to refuse `CREATE` in one would stop clients that work. To drop the table at a rollback could destroy others' confirmed rows.

**Cost.** A statement that underflows fails.

**What is left.** Unlike PostgreSQL, a time zone that is given at login is ignored, an offset in a bare string counts, an aggregate turns `-0` into `0`, `VARCHAR(n)` is not enforced, a stored time is cut to the microsecond and not rounded, and `CREATE` outlasts a `ROLLBACK`. **Meanwhile.** Write `AT TIME ZONE` for local times, and drop such a table yourself.

**Tests.** `tests/answers/test_admitted_wrong_answers.py`.
