# 1104. A cast or `+ 0` gets raw records past the guard

**Partly fixed.** Found by a review of the project's documents. An independent tester of load found it too. A reader got every record with one query.

**Cause.** The guard looked only at the keys that are bare columns, or casts of them (`sql::cut::records`).

**Fix.** A key also counts as its column if it is only shifted, scaled, negated or padded by a constant, or cast to a `VARCHAR(n)` that holds all its values.

The rest cannot be fixed. The interface offers `GROUP BY` any expression, and exact `max` and `count`. `SELECT k, max(a), max(b) ... GROUP BY k` is an ordinary query, which gives records only where `k` happens to be unique.
To refuse groups of one row would fail such a dashboard whenever a new key has its first row. Nor would that hide anything: two queries that each leave out a column are joined by `k`, and two sums that differ by one row give that row.
So any system that gives the promised exact answers gives the records. The interface says as much: the guard is against accidents.

**Cost.** A query whose keys are all the columns, some of them changed in such a way, gets `raw_rows`.

**What is left.** A reader who sets out to can get whole records, as by grouping by one unique column with `max()` of the others. **Meanwhile.** Give a read token only to those who may see the records.

**Tests.** The first of `theft/test_admitted_leaks.py`, and the second of `theft/test_small_holes_in_guards.py`.
