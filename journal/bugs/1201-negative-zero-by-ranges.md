# 1201. Ranges turn a look-up table's `-0` into `0`

**Fixed.** An independent tester of several cells found it in a join under `ORDER BY ... LIMIT`.

**Cause.** The leaf for the rows of all ranges named only the log, so they were taken for groups, which have one zero. The first guess, the sort's keys, was wrong.

**Fix.** A leaf says itself whether it may hold a look-up table's doubles.

**Cost.** None.

**Tests.** `tests/ranges/test_negative_zero_by_ranges.py`.
