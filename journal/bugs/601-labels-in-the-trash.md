# 601. A table that was made anew every few minutes stopped all `CREATE TABLE`

**Fixed.**

**How it showed.** A look-up table is corrected by making it anew. On real processes, one of 9,000 switches with 300 sites and 40 models could be made 305 times. The next `CREATE` got `too_large`, just after its `DROP`.

**Cause.** A dropped table's labels were charged to the 16 MiB for definitions, which a table in use does not pay for its labels.

**Fix.** They stay in the labels' own budget until the purge. So `UNDROP` cannot overrun that budget either.

**Cost.** While the trash holds most of that budget, new strings are stored as they are, which takes more disk. Purging the oldest tables early was rejected, since only full disks may do that.

**Tests.** `the_labels_of_dropped_tables_never_keep_a_table_from_being_made_anew`.
