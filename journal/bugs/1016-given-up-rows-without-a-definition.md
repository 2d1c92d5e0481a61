# 1016. Given-up rows could not be restored without a note of their definition

**Partly fixed.** Reviews of the documents and of the journal found it. Status counted the rows as `undecodable_rows`.

**Cause.** A member acknowledged a piece after a second at most, whether or not it had noted the table's new columns and labels. And the pieces of f03f0682 name no definition at all.

**Fix.** The members of five slots acknowledge only once the note is synced. For f03f0682 there is no fix: its fragments do not name their table, and its labels were only in the lost entries. A guess would restore other values.
Two lost ends that gave the next label to different strings leave the same bytes on every disk, and that release is past changing.

**Cost.** The first append with a new label or column waits for those five to have a view and the note.

**What is left.** A `recover` that goes back to before the upgrade from f03f0682 cannot restore the rows which that version stored in the lost end. Status counts them. **Meanwhile.** Back up the peers before that upgrade.

**Tests.** `test_an_append_is_acknowledged_only_once_its_labels_are_noted`. The second test of `tests/golden/test_recover_soon_after_an_upgrade.py` shows what is left.
