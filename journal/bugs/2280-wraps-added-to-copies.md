# 2280. Wraps were added to copies of rows, and could be added twice

**Fixed.** `CREATE TABLE records AS SELECT DISTINCT ...` of two rows with their notes gave a table that soon had three, and 4 GiB more. A correction that a client stored again counted twice for good.

**Cause.** The sweep took any table with the three columns for a listener's, and a flow's count for the sum of its rows.
Beside that, `forget-producers` or `recover` between two racing corrections could take their producer's sequence back, so that both were committed. That was found by reading.

**Fix.** A last record's note names its table, and is corrected nowhere else. A correction says what its flow is to count, so a further one takes a second copy back.
The append is refused if the table has changed, or the catalog was recovered, since its peer read the sequence. Its queries fail if the name has gone to another table.

**What is left.** Two clusters may give a table the same id. A copy from one to the other is then corrected as the original was, and comes to the same sums.

**Tests.** `tests/listeners/test_wraps_in_odd_tables.py`, and `rows_for_an_unchanged_table_are_refused_once_producers_are_forgotten`.
