# 1590. The retry of an `INSERT` said that none of its rows had expired

**Fixed.** An independent tester who recorded clients under faults found it, and then showed it with no fault. The first reply said `expired: 1`, and the retry `expired: 0`.

**Cause.** A horizon moves only to pass rows, so it can lag the one that is due. The writer counted by the former, and the catalog stored that count beside the latter. A reply that had the rows counted them again, but the retry of an `INSERT` has none.

**Fix.** Both go by `Common::due_horizon`. That can still move between the count and the commit, so a statement's first reply gives the stored count too. Its peer has just caught up with the catalog.
An append still counts its rows again, since its peer may lag.

By reading, a retry that is recalled without its rows after `ADD COLUMN` can still get another count, if the first writer had not heard of a move of the horizon. That has not been shown.

**Cost.** None.

**Tests.** The last of `producers/test_rows_past_the_retention.py`.
