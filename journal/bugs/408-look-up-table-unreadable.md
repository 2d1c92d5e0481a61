# 408. A look-up table's rows can become unreadable for good

**Fixed.**

**How it showed.** Found by a tester of the core. Three decimals were added to a look-up table of a million rows. Every query of it then got `too_large`, at old snapshots too, with any `memory_mib`.
So did one of 100 strings that were all NULL, with no `ALTER`. That breaks promises 1, 40 and 47.

**Cause.** Its rows are read as an aggregation's groups, which may take 64 MiB. The catalog's 16 MiB count otherwise: a NULL string is one byte there, and four in memory. And a new column did not count at all.

**Fix.** A new column counts for the rows that are there, and is refused if they would be over 16 MiB. Only the peer's memory now limits the reading of a look-up table.

**Cost.** A nearly full look-up table takes no new column. The fullest may need more than the default `memory_mib`.

**Tests.** `test_a_look_up_table_gets_no_column_that_would_overfill_it` and `test_a_look_up_table_with_16_mib_of_nulls_can_be_read` in `test_add_column.py`.

**Attacked.** Columns that were added while an append was under way were not charged for its rows, and the table reached 156 MiB. The catalog now counts the widths itself, by the columns that it has at the commit. That has a test too.
Six full tables were readable with the default memory, but their peer reached 306 MiB for a moment, as it had 298 before.
