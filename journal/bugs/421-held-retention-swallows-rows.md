# 421. While `recover` held a retention, old rows were acknowledged and never seen

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. A retention of a day had moved its horizon, and was then made a year. `recover` gave that change up, and held the retention ([400](400-retention-after-recover.md)).
An append with a row of five days ago got 200, and no query ever saw the row. Before the recovery it got `bad_rows`. That breaks promise 52.

**Cause.** The times that an append may not have were worked out from the old period, though that was not in force.

**Fix.** They go by the period in force (`Retention::closed_times`), so a held retention counts as none.

**Cost.** During the hold an append is also refused for a row that is too old for any period, as it is after a reset.

**Tests.** `test_a_held_retention_refuses_a_row_that_no_query_would_see` in `tests/recovery/test_hold_after_recover.py`.

**Attacked.** A tester found that commits which the program before had logged were now refused on replay, so their rows vanished. The versions of the wire and of the catalog's files were raised, and such files are refused.
