# 1104. A cast or `+ 0` gets raw records past the guard

**Open.** Found by a review of the project's documents. An independent tester of load found it too. A reader got every record with one query.

**Cause.** The guard looks only at the keys that are bare columns (`sql::cut::records`).

**Fix.** None was tried.

**What is left.** A reader can get whole records, by grouping by an expression of every column, or by one unique column with `max()` of the others. **Meanwhile.** Give a read token only to those who may see the records.

**Tests.** The first of `theft/test_admitted_leaks.py`, and the second of `theft/test_small_holes_in_guards.py`.
