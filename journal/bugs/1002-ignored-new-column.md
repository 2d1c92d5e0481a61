# 1002. `ignore=*` dropped the values of a column that was just added

**Fixed.** An independent tester of the listeners added a column at one peer, and sent a row with it to another. The row was acknowledged, and the column was NULL.

**Cause.** A small body is read by the table that its peer last heard of, and the catalog is asked only if that fails. With `*` an unknown name is no failure.

**Fix.** Such an append reads the catalog first, as large ones do.
An independent tester showed the same mistake in listeners, on a peer that had been paused. They now read the latest snapshot for each batch.

**Cost.** One read of the catalog for each append with `ignore=*`. It was not timed.

**Tests.** `test_ignore_drops_a_new_column.py`.
