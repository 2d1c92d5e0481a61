# 3007. An undated first retention deleted rows for good

**Fixed.** Two independent reviews found that a first retention without a date purged rows by age if the table's name was new, though three pages said that an undated request destroys no row.

**Cause.** Only a name that had had a table made the retention *unconfirmed*. But a request that was given up can also arrive late at the first table of a name, after an archive has been loaded.

**Fix.** Every first retention without a date is unconfirmed, and so is that of an undated `CREATE TABLE ... WITH (retention = ...) AS`. The rows expire, and wait for a purge. A dated `SET` confirms it. Refusing the statement would have been plainer, but would break every schema file that is run through psql.

**Cost.** A table whose only retention came undated from psql, curl or a driver frees no room. Status lists it with `awaits_purge`, and an alert fires once such rows add up. Retentions that were set before the upgrade stay as they are.

The tests' client, `simulate --alter` and `--days` now date every retention, as the shell does. Otherwise their checks that rows are spared would pass for no reason. So `--alter` no longer sends an undated retention, nor meets its refusal. `--trash` still sends one, but only under a name that had a table.

**Test.** `test_an_undated_retention_hides_rows_and_deletes_none`, in `late/test_what_waits_for_a_purge.py`.
