# 1207. With `ignore=*`, a retry got `stale_sequence` once its ignored key was a column

**Fixed.** An independent tester of a table's life added a column between an append and its retry, whose keys were in another order.

**Cause.** The retry's digest covered the new column, and the first copy's did not.

**Fix.** From version 3, the digest of an append with `ignore=*` also covers how many columns it was read by. A retry that the catalog does not know is offered under each count that the table may have had, and only the true one can match (`peer::append::retries`). If a value does not fit, the body is read again without that column and the later ones, for this purpose only.
Without `ignore=*`, a value in a new column still makes other rows.
A first fix went by the columns' dates. A tester showed that those do not tell by which columns the first copy was read, and that a replacement or `UNDROP` loses them. Trying every prefix of the columns without the count was rejected, since it would acknowledge other rows without storing them.

**Cost.** Other rows under a producer's latest sequence take more proposals before they are refused: one or two, and up to one for each column of a look-up table or an altered one. A first copy from before the upgrade was finalized has no count, and is known by its bytes or all its values.

**Tests.** `producers/test_retries_across_changes_of_a_table.py`, `producers/test_producers_across_a_replacement.py`.
