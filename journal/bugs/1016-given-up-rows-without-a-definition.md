# 1016. Given-up rows could not be restored without a note of their definition

**Partly fixed.** Reviews of the documents and of the journal found it. Status counted the rows as `undecodable_rows`.

**Cause.** A member acknowledged a piece after a second at most, whether or not it had noted the table's new columns and labels. And f03f0682 stored no definition and no batch with a piece, and no table with a fragment.

**Fix.** The members of five slots acknowledge only once the note is synced. The rows of f03f0682 get their editions in the search (`peer::salvage::unmarked`):

- An upgraded peer notes the old tables' definitions at once, and its stripes' tables when version 3 is final. From then on those rows come back like any others.
  It goes by a fresh view. By their first views, which were of a checkpoint, 28 of 32 peers noted only four of nine tables.
- If the log was lost before that, `recover` notes the definitions that it kept. One of them decodes a piece or a tail if the holders of all ten slices see no other column or label.
- Pieces with the same symbols count as one append, and a piece whose symbols are in a sealed stripe of its table is not taken again.
  At first one slot's digest stood for the symbols, and any table's stripe counted. A tester lost 37 of 40 small appends by that.

**Why the rest has no fix.** Let f03f0682 make a table with a column `a INT` in the lost end, or else one with `b DATE`. Or let it give the next label to `up`, or else to `down`.
The same numbers are appended, so every disk has the same bytes in both histories. Whatever is restored is wrong in one of them, and that release is past changing.
The same holds for the table of a stripe that began and was sealed in the lost end, and for two appends of the same rows against one and its retry.

**Not tried.** Without a note, rows with strings also stay counted while a holder of one of their slices is silent. A stand-in could rebuild that slice and look at its labels.

**Cost.** The first append with a new label or column waits for those five to have a view and the note. One small file on each upgraded peer, and a request that waits for version 3.
A retry that f03f0682 encoded with other labels than its first attempt has other symbols, and comes back as one more append that got no answer.

**Since then.** An older cluster is [migrated](../migration.md) before it serves, also by `recover`. So the notes are made at the first start, and the search needs no `activate`. The case without a fix is a limit: those rows are kept, and counted as `undecodable_rows`.

**What is left.** If f03f0682 wrote the lost end, `recover` does not decode its rows with strings while a holder of one of their slices is away or has lost them. Status counts them. **Meanwhile.** Back up the peers before that upgrade.

**Tests.** `test_an_append_is_acknowledged_only_once_its_labels_are_noted`, and `tests/golden/test_given_up_rows_of_the_first_release.py`, whose last two tests show the limit and what is left.
