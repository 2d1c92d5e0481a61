# 3070. A `CREATE TABLE` that timed out left a table without its default rollups

**Fixed.** An independent review of the design sent the statement with limits of 2 to 40 ms, and again with `IF NOT EXISTS`. A third of the tables lacked some of their rollups for good.

**Cause.** The rollups take commits of their own, in a future that was dropped at the limit. The second statement found the table, and did nothing.

**Fix.** The table and its rollups are made by a task that the limit does not end. A statement that finds its table with the same schema adds the defaults that are missing, which covers a crash and `CREATE TABLE AS`. It dates them at the table's making, so the catalog refuses one that has been dropped since. One command for all would have needed a new floor.

**Cost.** The statement waits for its peer's view to have the table. A retry that comes after the catalog has forgotten the outcomes of that time adds nothing.

**Test.** `summaries/test_defaults_after_a_timeout.py`.
