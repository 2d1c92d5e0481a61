# 1620. A query that others crowded out was told `too_large`

**Fixed.** A whole run of the tests on a crowded machine found it: of four equal queries at one root, three were answered and one got `too_large`.

**Cause.** It was found by reading. The log has no message, and some 80 more crowds of four and six did not show it again. Every other limit that this query can meet depends on its own data alone, or already asks whether others are to blame.
The rule of [bug 120](120-too-large-for-its-root.md) took it that others had no part if they were not refused, and had little in use just after the query let go. But paged queries take much memory in bursts, and hold little between them.
So one could be the only query that was refused, and find the peer at rest, twice.

**Fix.** Each try also adds up the room that all other work is given meanwhile (`host::Rivals`), whether for a query of any root or for an append. If that is over a quarter of the budget, the query counts as crowded out.
It then waits for the root's other queries and tries again, or gets `overloaded`. Requests under 1 MiB do not count.

**Cost.** A query that can never fit gets `overloaded` for as long as other large work at its root overlaps its tries, even if that holds little at a time.

**Tests.** `a_query_is_not_blamed_for_work_that_comes_and_goes_and_is_never_refused` fails without the fix. `test_paged_queries_at_once.py` showed the bug once.
