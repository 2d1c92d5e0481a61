# 23. After `recover`, a new column has the data or the type of one that was given up

**Fixed.**

A new column got the number of one that `recover` had given up. Its sum included the lost column's strings, and a remembered look-up table kept the lost type.

A kept stripe could have been sealed with lost appends that had the lost column. The cache of look-up tables counted columns, and did not name them.

`ADD COLUMN` now closes the table's open stripes, so a stripe never has a column that was added after it began, and a kept stripe never has a lost one.
The cache names the columns by the snapshot of the last `ALTER`. Fetching ahead passes over a column that is gone, where it would have panicked.

Each `ADD COLUMN` leaves one short stripe in each group that was writing to the table. It changes how the catalog's log is applied.

Tests: the first and the last in `test_after_recover_numbers_reused.py`.

**Attacked.** Columns, labels, a view and a look-up table were made, read at every peer with and without stand-ins, given up, and made again with other types and values.
All answers were right.
