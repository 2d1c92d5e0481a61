# 1766. Two cells can each set apart an attempt of one append

**Fixed.** Found by `simulate 77`, at e8473f8d. The uncertain entry of a blackout had one append twice. No row is lost, and the table itself is right.

**Cause.** A client sent one batch seven times across a blackout, to peers of two cells. Each cell [sorts](../sorting.md) its own pieces, and both reported into the table's one entry. That each took one attempt is inferred from the log.

**Fix.** `SetApart` carries each append's batch, and the catalog leaves out one that the table's entry has. It keeps those numbers, eight bytes for each uncertain append, until the next sorting after the entry has left the trash.
A salvage settles the same question by claims between cells. The sorting does without them, since it would then wait for every other cell.

The sorting was then taken back, and this fix and its test with it.
