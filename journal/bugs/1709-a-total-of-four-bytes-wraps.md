# 1709. A total of four bytes counted too little once it had wrapped

**Fixed.** It came with [counting totals at their flows' ends](../flows-counted-once.md). A flow of 9,000,000,000 bytes counted as 410,065,408.

**Cause.** A final total counted as its record had it. RFC 7011, 6.2, lets an exporter shorten a counter only if every value fits, but NetFlow v9 has no such rule.

**Fix.** A listener remembers the reports of running flows with narrow totals, and gives the final total the wraps that they prove. See [the decision](../totals-that-wrap.md).
A wrap that no report shows is [a limit](1930-a-wrap-that-no-report-shows.md).

**Tests.** `test_a_total_that_has_wrapped_counts_whole`, `tests/listeners/test_totals_that_wrap.py`, and `collector::wraps::tests`.
