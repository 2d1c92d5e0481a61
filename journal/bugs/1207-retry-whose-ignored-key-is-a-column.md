# 1207. With `ignore=*`, a retry got `stale_sequence` once its ignored key was a column

**Fixed.** An independent tester of a table's life added a column between an append and its retry, whose keys were in another order.

**Cause.** The retry's digest covered the new column, and the first copy's did not.

**Fix.** Such a retry is compared over the columns that the table had at the first commit. Without `ignore=*`, a value in a new column still makes other rows.

**Cost.** Up to two more proposals, only for an append with `ignore=*` that would get `stale_sequence`.

**Tests.** `producers/test_retries_across_changes_of_a_table.py`.
