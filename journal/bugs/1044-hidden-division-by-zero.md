# 1044. A top-k over a join hides a division by zero

**Fixed.** An independent tester of queries got three rows, and the error only without screening.

**Cause.** Screening was allowed while the measure was still a plain column of the join. The division was put in later.

**Fix.** The same test is made again of each job that a join really sends (`aggregate::Ask::for_job`).

**Cost.** Such a top-k reads all its rows.

**Tests.** `tests/top/test_screening_under_a_join.py`.
