# 1207. With `ignore=*`, a retry got `stale_sequence` once its ignored key was a column

**Partly fixed.** An independent tester of a table's life added a column between an append and its retry, whose keys were in another order.

**Cause.** The retry's digest covered the new column, and the first copy's did not.

**Fix.** Such a retry is compared over the columns that the table had at the first commit. Without `ignore=*`, a value in a new column still makes other rows.
The next tester showed that the columns' dates do not always tell by which the first copy was read. Trying every prefix of the columns was rejected, since it would acknowledge other rows without storing them. The producer's record needs the count of columns, which takes a new format.

**What is left.** With `ignore=*`, a retry in other bytes can get `stale_sequence` once an ignored key is a column: if the column came while the first copy was being stored, the value does not fit it, or the table was then replaced or undropped. **Meanwhile.** Repeat the same bytes in a retry.

**Cost.** Up to two more proposals, only for an append with `ignore=*` that would get `stale_sequence`.

**Tests.** `producers/test_retries_across_changes_of_a_table.py`, `producers/test_producers_across_a_replacement.py`.
