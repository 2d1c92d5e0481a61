# 3033. The console's chart swaps key and measure, or draws a line through empty hours

**Fixed.** An independent tester of the console saw totals as the labels of `SELECT sum(bytes), extract(hour from ts) ... GROUP BY 2`, and a line over the gaps of an hourly view.

**Cause.** Two patterns searched the whole text. One knew only a table's own columns as keys, and the other took a bucket's width from any call, also one in `WHERE`.

**Fix.** `console/statement.js` follows each column of the answer back to its expression, through subqueries and CTEs. It is a key if `GROUP BY` names it, and has a width only if that very expression makes buckets.

**Attacked.** A second tester found that it misread `WITHIN GROUP`, a query in parentheses, and a CTE's list of names. Those have tests now.

**Cost.** A time that comes from a view or from `generate_series` alone gets points, and no line. The keys of a view that groups are still told by which columns tell the rows apart.

**Tests.** `tests/clients/test_the_console_in_daily_use.py` and `tests/clients/test_the_console_does_not_mislead.py`.
