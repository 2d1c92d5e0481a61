# 1031. Pages of a top-k repeat rows, and ties change with the route

**Partly fixed.** An independent tester of queries got 9,790 different rows from ten pages of 1,000.

Rounds broke ties by the aggregate's keys, and ranges by the select list. A top-k that can take either way now has the keys in its sort (`sql::cut::ties`).
Ties at old snapshots may change once. If such a top-k is ordered by a scaled or rounded aggregate, all its groups now travel.

Still open, and not yet tried: `row_number()` picks other rows among ties when it goes by ranges.

Test: tests/top/test_pages_across_the_switch_to_ranges.py. The open part is in test_small_unchecked_promises.py.
