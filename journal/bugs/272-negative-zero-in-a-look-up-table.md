# 272. A look-up table gives back -0 as 0

**Fixed.**

**How it showed.** Found by a tester of answers. `WHERE atan2(east, -1) < 0` and `east::VARCHAR = '-0'` missed a row of a look-up table that they found in a log, also in a join.

**Cause.** The table is read as a `GROUP BY` of all its columns, and a key has one zero. The root then gave every double one form too, since DataFusion compares bits.

**Fix.** The sign of each double is read as one more key (`sql/src/lookup.rs`). In a statement that reads such a table, the root keeps -0, and gives a double its one form only where it is sorted, grouped, joined or aggregated (`sql/src/above/keys.rs`).
A correlated subquery makes keys of the outer values, so it gets doubles as their text.

**Cost.** One more key for each column of doubles when the table is read, and a copy of each double key at the root in those statements. Not measured.

**Tests.** `test_zeros_in_lookups.py`.

**Attacked.** Some 75 statements on zeros, NaN and infinities ran beside PostgreSQL. They differed only in earlier refusals, and in the documented 0 above an aggregate.
