# 1863. The billing examples left out idle intervals

**Fixed.** On sparse rows, the example in docs/sql.md billed 9.7 times the right 95th percentile, summed over the switches.

**Cause.** It took a percentile of the five-minute sums. An interval without traffic has no sum, so it was not among them.

**Fix.** The examples rank each customer's sums, pass over a twentieth of the period's intervals, and take the next. That needs no row for an idle interval, and still runs by ranges.
`billing_region` and `billing_switch` of the benchmark's second mix changed likewise, so their earlier timings are of other queries. `tools/billing.py` has a flow in every interval, and was right.

**Tests.** `documents/test_the_billing_example.py` runs the manual's own text. `benchmark/test_unforeseen_mix.py` checks the other two.
