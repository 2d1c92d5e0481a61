# 1031. Pages of a top-k repeat rows, and ties change with the route

**Partly fixed.** An independent tester of queries got 9,790 different rows from ten pages of 1,000. A tester of the promises saw `row_number()` pick other rows by ranges.

**Cause.** Rounds broke ties by the aggregate's keys, ranges by the select list, and the root by the order of arrival. A window's sort left them to chance.

**Fix.** A top-k that can go by rounds or by ranges has the keys in its sort (`sql::cut::ties`). Above a window, join or second aggregate, a sort under a `LIMIT` breaks ties by all its columns, as ranges do (`sql::above::stable`).
So does the sort of a window that can tell ties apart (`sql::above::arrange`). Where rows that may come by ranges have no order at all, and a `LIMIT`, a window or `string_agg` would show that, a sort is planned (`sql::ranges::order`).
Sorting each range's groups first would not do: a sort is not stable, and a join may change sides.
An independent tester of the fix found two more forms. To try: extend a sort without a limit by all columns (`above::stable`), and order whatever has any region below it (`ranges::order`).

**Cost.** Those sorts have more keys, and such a `LIMIT` no longer stops a join early. Ties at old snapshots may change once. If a top-k with a subquery is ordered by a scaled or rounded aggregate, all its groups travel.

**What is left.** The route can still choose among ties for a window or `string_agg` over a sorted subquery, and the rows of a `LIMIT` without an order over a union or an outer join. **Meanwhile.** Order by all keys.

**Tests.** `tests/top/test_pages_across_the_switch_to_ranges.py` and `tests/ranges/test_ties_by_ranges.py`.
