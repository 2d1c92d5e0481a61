# 3071. A query gets `range_unavailable` for rows that it does not need

**Fixed.** Independent testers of the core and of the clients found two forms.

**Later times joined by `OR`,** at an old snapshot whose earlier rows are purged. Only the job's one range of time was compared with the purged span.
Now its filters are tried on that span too, by the code that rules out lost stripes (`query::relay::retained`). That costs nothing unless the query would have been refused.

**The local day beside a lost range.** With only 2027-01-02 10:15 unreadable, `at::DATE = '2027-01-03'` was answered in UTC, and refused in Oslo.
`Expr::drift` allows any zone 26 hours each way. Now a round reads its zones once, and where that allowance decides nothing, it takes the zone's offsets within the stripe's span (`expr::ZoneClocks`).
That costs a few look-ups for each such stripe, and spares the scan of up to two days. `date_trunc` keeps its allowance of one unit, in any zone, and so does a stripe during which the clocks change twice.

**Tests.** `tests/times/test_needless_unavailable_ranges.py`.
