# 1590. The retry of an `INSERT` said that none of its rows had expired

**Partly fixed.** An independent tester who recorded clients under faults found it, and then showed it with no fault. The first reply said `expired: 1`, and the retry `expired: 0`.

**Cause.** A horizon moves only to pass rows, so it can lag the one that is due. The writer counted by the former, and the catalog stored that count beside the latter. A reply that had the rows counted them again, but the retry of an `INSERT` has none.

**Fix.** Both go by `Common::due_horizon`. That can still move between the count and the commit.
Giving the stored count in the first reply too made the two agree, but an independent tester showed that both were then too low, in 7 of 8 races with `ALTER TABLE`. That was undone.

By reading, a retry that is recalled without its rows after `ADD COLUMN` can still get another count, if the first writer had not heard of a move of the horizon. That has not been shown.

**Cost.** None.

**What is left.** The retry of an `INSERT` counts too few `expired` rows if the retention changed, or passed some of them, while the first attempt was being committed. **Meanwhile.** Go by the first reply. The rows are in the trash.

**Tests.** The last three of `producers/test_rows_past_the_retention.py`.
