# 426. After `recover`, rows that had expired in the lost end count as lost

**Open.**

**How it showed.** Found by the check of promises (`recover-a-column`, seed 7101). A retention of 365 days was made 30, and rows of 100 days ago were deleted. `recover` went back to before that.
Every query that reached those rows then got `range_unavailable`, and status had an unreadable stripe, until they would have expired again in 265 days. That breaks promises 38 and 52. No answer is wrong.

**Cause.** Members delete a stripe by a floor that only the lost end of the log has. A recovery takes only longer periods from the peers' notes ([400](400-retention-after-recover.md)).

**The way out.** Set the shorter retention again, until `retained_from` has passed those rows.

**Tests.** `test_after_recover_expired_rows.py`, which is expected to fail.
