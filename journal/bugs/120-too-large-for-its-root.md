# 120. A query that can never fit its root is told `overloaded`

**Partly fixed.**

**How it showed.** A join to a series of 8 million rows, or a correlated subquery over 11 million, got `overloaded` every time on an idle cluster. A client that obeys `Retry-After` asks for ever.

**Cause.** The joined rows and their index are each within their own limit, and together they pass the peer's budget. That budget is measured, not declared, so a refusal does not say whose memory filled it.

**Fix.** The root estimates what a join needs: the joined rows, and 28 bytes of index for each. If it is refused memory, and the estimate is over its whole budget, the answer is `too_large`.
With the default memory that is from 5.6 million rows of one integer. No query is refused for the estimate alone, so all that were answered still are.

**Cost.** Keys that are very short, or mostly NULL, need less than the estimate. Such a join of millions of rows may be told `too_large` by a busy peer, though it would fit an idle one.

**Still open.** The estimate is low on purpose, since a false `too_large` is the worse mistake. So a join that needs more than the estimate still gets `overloaded` for ever:
a full join to 3 to 5 million rows did, and `EXISTS` over 5 million. That needs a count of each query's own memory.

The root stays under 256 MiB if it was at rest, but only just. Straight after many other large statements it once reached 289 MiB. Nothing was changed about that.

**Tests.** `test_hostile_statements.py::test_a_join_that_can_never_fit_is_too_large`. Its case of a full join is expected to fail.
