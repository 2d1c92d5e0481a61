# 120. A query that can never fit its root is told `overloaded`

**Open.**

A join to a series of 8 million rows, or a correlated subquery over 11 million, gets `overloaded` every time on an idle cluster. A client that obeys `Retry-After` asks for ever.

Each part of such a query is within its own limit, and together they pass the peer's budget. That budget is measured, not declared, so a refusal does not say whose memory filled it.
Before bug 78 raised the limit on rows, it took wide rows to get there.

The root stays under 256 MiB if it was at rest, but only just. Straight after many other large statements it once reached 289 MiB.

Nothing was changed. Saying `too_large` whenever no other query runs would be wrong when appends have the memory, and that is the worse mistake. It needs a count of each query's own memory.

Test: `test_hostile_statements.py::test_a_join_that_can_never_fit_is_too_large`, which is expected to fail.
