# 3071. A query gets `range_unavailable` for rows that it does not need

**Partly fixed.** Independent testers of the core and of the clients found two forms.

**Fixed: later times joined by `OR`,** at an old snapshot whose earlier rows are purged. Only the job's one range of time was compared with the purged span.
Now its filters are tried on that span too, by the code that rules out lost stripes (`query::relay::retained`). That costs nothing unless the query would have been refused.

**Open: the local day beside a lost range.** With only 2027-01-02 10:15 unreadable, `at::DATE = '2027-01-03'` is answered in UTC, and refused in Oslo.
`Expr::drift` allows any zone 26 hours each way. Two comparisons with instants, `at >= '2027-01-03' AND at < '2027-01-04'`, are answered.

No fix was tried. It needs the zone's real offsets within each stripe's span. The filters are tried on every stripe on the I/O thread, so the zone must first be read once for a round.

**Tests.** `tests/times/test_needless_unavailable_ranges.py`.
