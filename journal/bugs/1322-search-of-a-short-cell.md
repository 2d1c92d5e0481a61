# 1322. `PURGE TRASH` ended the search of a cell that lacked one peer

**Fixed.** Found by an independent tester of the operator's tools. Thirteen peers of a cell that was founded in the lost end were back with their rows. Status said that too few answered, and a purge deleted the rows.

**Cause.** Rows go into the trash only with a group of 14 from their own cell.

**Fix.** Such a cell counts as still searching, and status says to add peers. Newcomers go to the smallest cell anyway.

**Cost.** The rows are not repaired, and the cell's peers cannot be drained, until it has 14.

**Tests.** The first of `recovery/test_lost_cell.py`.
