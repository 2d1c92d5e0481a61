# 120. A query that can never fit its root is told `overloaded`

**Fixed.**

**How it showed.** A full join to 3 million rows, a join by ranges, or a correlated subquery over millions, got `overloaded` every time on an idle cluster. A client that obeys `Retry-After` asks for ever.
And a join whose key had to be computed took its root to 438 MiB, of 256.

**Cause.** A peer's budget is measured, not declared, so a refusal does not say whose memory filled it. Also, a request for room counted as at most half of the budget, so that a peer at rest would grant any.
A join then took what it really needed, and computed its keys for all rows at once.

**Fix.** Work now says which query it is for (`host::Account`), and the budget notes who was refused. A query has *outgrown* its root if nobody else was refused while it ran, and the root has three quarters of its budget free as soon as
the query has let go. It is then run again, and if the same happens the answer is `too_large` (`query::memory::Crowd`). That holds for whatever fills a root, and replaces an estimate that knew only some joins.
A root's own work must find room for all that it asks. A join computes its keys 8,192 rows at a time, and asks for the room of its rows' numbers too.

**Cost.** Such a query runs twice before it is refused. One that needs over three quarters of the budget may be told `too_large` though it would just fit a root with nothing else in it. A root whose other work holds more than
a quarter cannot tell, and says `overloaded` until that work has ended.

**Tests.** `test_hostile_statements.py::test_a_join_that_can_never_fit_is_too_large`, which also watches the memory, and `a_query_is_too_large_only_if_it_has_twice_filled_its_root_by_itself`.

**Attacked.** With 21 forms of join, window and grouping over 2 to 14 million rows, and the other hostile statements between them. None got `overloaded`. The highest peak of a join was 234 MiB, and of any statement 245.
Six forms of join at eight sizes were answered wherever they had been before the fix. Joins that fill most of a root were asked again and again beside other joins, windows, groupings and large appends, in 15 mixes.
Some got `overloaded`, and none `too_large`.
