# 1034. A count that is filtered by an approximate value is given as exact

**Fixed.** A review of the project's documents got 0 for 500, with no bound.

Bounds followed values, but not the choice of rows. `sql::bounds` now notes where a filter, join, order or grouping reads an approximate value.
Aggregates, windows and subqueries over those rows get a bound of confidence 0, and so does the padded side of an outer join. Such columns can no longer be stored.

Rows that are only chosen keep their bounds, since each is true of itself. Otherwise `ORDER BY p99 LIMIT 10` would lose the bound of `p99`.
Not checked: whether the note survives where the choice is made within ranges, and the aggregate is above them.

Test: tests/answers/test_admitted_wrong_answers.py.
