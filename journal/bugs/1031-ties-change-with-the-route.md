# 1031. Pages of a top-k repeat rows, and ties change with the route

**Fixed.** An independent tester of queries got 9,790 different rows from ten pages of 1,000. A tester of the promises saw `row_number()` pick other rows by ranges.

**Cause.** Rounds broke ties by the aggregate's keys, ranges by the select list, and the root by the order of arrival. A window's sort left them to chance.

**Fix.** A top-k that can go by rounds or by ranges has the keys in its sort (`sql::cut::ties`). Above a window, join or second aggregate, a sort under a `LIMIT` breaks ties by all its columns, as ranges do (`sql::above::stable`).
So does the sort of a window that can tell ties apart (`sql::above::arrange`). Where rows that may come by ranges have no order at all, and a `LIMIT`, a window or `string_agg` would show that, a sort is planned (`sql::ranges::order`).
Sorting each range's groups first would not do: a sort is not stable, and a join may change sides.
An independent tester of that fix found more forms, since it looked only at the operator right above such rows. Now every sort, `LIMIT`, window and `string_agg` with such rows anywhere below it is ordered by all columns.
That holds in correlated subqueries too, and in those under an aggregate, which were planned without it. An aggregate's own `ORDER BY` breaks its ties in the same way.
That at first threw away an order that was given further down, as a third tester found with `count(*) OVER ()` over a sorted subquery. The sort now goes below whatever keeps an order, and into each branch of a union.
That tester also found ties varying in a sorted subquery that a range reads whole. A sort is now stable wherever a window, an aggregate or another sort reads its order.

**Cost.** Those sorts have more keys, and such a `LIMIT` no longer stops a join early. Ties at old snapshots may change once. If a top-k with a subquery is ordered by a scaled or rounded aggregate, all its groups travel.

**Tests.** `tests/top/test_pages_across_the_switch_to_ranges.py`, `tests/ranges/test_ties_by_ranges.py`, `test_ties_by_ranges_again.py` and `test_order_that_was_given.py`.
