# 1034. A count that is filtered by an approximate value is given as exact

**Fixed.** A review of the project's documents got 0 for 500, with no bound.

**Cause.** Bounds followed values, but not the choice of rows.

**Fix.** `sql::bounds` notes where a filter, join, order or grouping reads an approximate value. Aggregates, windows and subqueries over those rows get a bound of confidence 0, and so does the padded side of an outer join.
Rows that are only chosen keep their bounds, since each is true of itself. Otherwise `ORDER BY p99 LIMIT 10` would lose the bound of `p99`.
The first fix lost the note where ranges made the choice. Bounds now come from the whole plan, whichever way its parts have gone.

**Cost.** Such columns can no longer be stored.

**Tests.** `tests/answers/test_admitted_wrong_answers.py` and `tests/ranges/test_ties_by_ranges.py`.
