# 1590. The retry of an `INSERT` said that none of its rows had expired

**Fixed.** An independent tester who recorded clients under faults found it, and then showed it with no fault. The first reply said `expired: 1`, and the retry `expired: 0`.

**Cause.** A horizon moves only to pass rows, so it can lag the one that is due. The writer counted by the former, and the catalog stored that count beside the latter. A reply that had the rows counted them again, but the retry of an `INSERT` has none.

**Fix.** Both go by `Common::due_horizon`. That can still move between the count and the commit.
Giving the stored count in the first reply too made the two agree, but an independent tester showed that both were then too low, in 7 of 8 races with `ALTER TABLE`. That was undone.

From version 4 the stored count is exact. A producer's commit that counts any rows names the horizons by which its count holds, and a plain one says that none has expired. The catalog refuses it if its own horizon is not among those, and the writer counts again in a new attempt.
It names a range and not one horizon, so that a horizon which moves every second refuses only an append whose count has changed.

**Cost.** Such an append sends its pieces twice.

**Tests.** The last three of `producers/test_rows_past_the_retention.py`.
