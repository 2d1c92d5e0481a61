# 1016. Given-up rows could not be restored without a note of their definition

**Limit.** Reviews of the documents and of the journal found it. Status counted the rows as `undecodable_rows`.

**Cause.** A member acknowledged a piece after a second at most, whether or not it had noted the table's new columns and labels. And f03f0682 stored no definition and no batch with a piece, and no table with a fragment.

**Fix.** The members of five slots acknowledge only once the note is synced. The rows of f03f0682 get their editions in the search (`peer::salvage::unmarked`):

- An upgraded peer notes the old tables' definitions at once, and its stripes' tables when version 3 is final. From then on those rows come back like any others.
  It goes by a fresh view. By their first views, which were of a checkpoint, 28 of 32 peers noted only four of nine tables.
- If the log was lost before that, `recover` notes the definitions that it kept. One of them decodes a piece or a tail if none of the ten slices has another column or label.
- Pieces with the same symbols count as one append, and a piece whose symbols are in a sealed stripe of its table is not taken again.
  At first one slot's digest stood for the symbols, and any table's stripe counted. A tester lost 37 of 40 small appends by that.

**Why the rest has no fix.** Let f03f0682 make a table with a column `a INT` in the lost end, or else one with `b DATE`. Or let it give the next label to `up`, or else to `down`.
The same numbers are appended, so every disk has the same bytes in both histories. Whatever is restored is wrong in one of them, and that release is past changing.
The same holds for the table of a stripe that began and was sealed in the lost end, and for two appends of the same rows against one and its retry.

**A holder that is out.** Rows with strings at first stayed counted while the holder of one of their slices was away or had lost them. That is no case of the same bytes, since any ten slots fix the tags of all slices.
A holder that may see the slice now rebuilds its tags by a masked lap, and tells the searcher only whether it knows each label (`rebuild::hidden_labels`). The laps of queries could not be used, since they name stripes that the catalog lists.
To decode at a parity slot would have been shorter, but would show complete records in a table of two families.

**Cost.** The first append with a new label or column waits for those five to have a view and the note. One small file on each upgraded peer, and a request that waits for version 3.
A retry that f03f0682 encoded with other labels than its first attempt has other symbols, and comes back as one more append that got no answer.

**Since then.** An older cluster is [migrated](../migration.md) before it serves, also by `recover`. So the notes are made at the first start, and the search needs no `activate`. The case without a fix is a limit: those rows are kept, and counted as `undecodable_rows`.

**An attempt to refute the limit.** A second reader looked for anything on the disks that names a lost column or label. Pieces and fragments have only numbers, and their digests are of those numbers. A label's text may be on the heap of earlier rows, but nothing there gives its number.
The limit stands, and it covers the other rows of an append or stripe that has one such label, which are kept with it.

**Tests.** `test_an_append_is_acknowledged_only_once_its_labels_are_noted`, `a_stand_in_finds_a_lost_label_just_if_a_holder_that_is_out_would_have` in `rebuild`, and `tests/golden/test_given_up_rows_of_the_first_release.py`, whose last test shows the limit.
