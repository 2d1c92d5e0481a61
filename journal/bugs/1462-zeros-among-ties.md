# 1462. Ranges change which zeros an answer has

**Fixed.** An independent tester of the core got two `-0` by ranges and three without, from a look-up table under `ORDER BY ... LIMIT`.

**Cause.** Ties are broken by all columns, in which the two zeros are equal, and then by arrival, which depends on the ranges.

**Fix.** After all columns, the signs of the doubles decide. Mending the plan's sorts was not enough: the root drops the worst rows of each range by an order of its own (`aggregate::Kept`).

**Cost.** One more key for each double in such a sort.

**Tests.** `tests/ranges/test_zeros_among_ties.py`.
