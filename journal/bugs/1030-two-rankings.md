# 1030. A top-k is wrong if its statement ranks the same aggregate in another way

**Fixed.** An independent tester of queries ranked one CTE by flows and by bytes. Four of the five hosts with the most bytes were missing.

**Cause.** Both readings have one job, so they shared a lead's kept result, whose bounds on unread rows held for the first ranking only.

**Fix.** A screened result remembers its measure and where NULL sorts, and serves no other ranking (`aggregate::Scanned::lack`).
Beyond its ranking, a kept result depends on the query, job, share, slice, part and pass, which are all in its name. Pools depend only on the rows and keys, which the task's name covers.

**Cost.** The second ranking takes a scan of its own.

**Tests.** `tests/top/test_two_rankings_of_one_aggregate.py`.
