# 2440. With a little lag, every query waited a round trip for the ushers

**Fixed.** `test_hops_in_a_row.py` failed in whole runs, and had on crowded machines before.

**Cause.** From 10 ms of lag on, a root asked [the ushers](../ushers.md) for room before it did anything else. One late timer makes that much lag, and is remembered for seconds.

**Fix.** Under 83 ms of lag the root plans the query and reads its snapshot while it asks. The members still get no work before there is room. [The entry](../ushers.md#asking-beside-the-snapshot) has the figures.

**Cost.** Below that lag, a query that is refused has been planned and has read the voters' marks.

**Tests.** `a_query_that_waits_for_room_gives_no_member_work`, and `test_hops_in_a_row.py` when there is lag.
