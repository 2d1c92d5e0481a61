# 1103. Common strings outlasted their rows on every disk

**Fixed.** Found by a review of the project's documents. A subscriber's name was in plain text on all 14 peers after its rows were purged.

**Cause.** A string that is seen some 16 times becomes a label, and labels are part of the table's definition. Nothing recorded which rows use a label.

**Fix.** Each commit names its labels, and the voters keep each label's latest time (`records::state::labels`). When the floor passes that time, the catalog erases the text. The id is never used again.

- An append that was encoded before an erasure, and uses that label, is refused. A query that began before it, and may read such rows, is asked again.
- Members write their definitions anew. Voters write a whole checkpoint, and purge their logs up to the erasure.
- Nothing is erased during a salvage. Given-up rows whose labels no definition has any more had been purged, and stay hidden in the restored table.
- An edition has a digest of the labels, which would confirm a guess at a name. New labels' digests are made of a salt instead (`layout::dictionary`).

Two ways were rejected. Leases on labels need no change of the commit, but every peer would renew every label, and a horizon stops at the last row, short of a lease's end.
Erasing only what no stripe may have needs no check in queries, but one stripe with an undated row would then keep all later labels.

A label is still on every disk while it has rows. A rollup's keys also outlast their rows, as docs/retention.md says, but they are compressed and coded, and one disk has a tenth of their bytes.

**Cost.** A commit grows by up to ten bytes for each 64 labels of a column. A string that comes back after its erasure takes another of its column's 2,048 ids, and an append that it is in at that moment gets `overloaded` once.
A label of version 2 is kept until all rows from before the upgrade are purged, and leaves a 64-bit hash.
If that append's writer dies before it has disowned the pieces, and a `recover` follows at once, its unacknowledged rows may be restored with an empty string.

**Tests.** `theft/test_erased_labels.py`, and `records/src/state/tests/labels.rs`.
