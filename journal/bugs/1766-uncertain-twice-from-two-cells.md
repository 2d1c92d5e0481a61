# 1766. Two cells can each set apart an attempt of one append

**Open.** Found by `simulate 77`, at e8473f8d. The uncertain entry of a blackout had one append twice. No row is lost, and the table itself is right.

**Cause.** A client sent one batch seven times across a blackout, to peers of two cells. Each cell [sorts](../sorting.md) its own pieces, and both reported into the table's one entry. That each took one attempt is inferred from the log.

**Left to try.** A salvage settles this by claims between cells, and the sorting has none. `SetApart` could carry each append's batch, and the catalog could refuse one that the entry has. Or each cell could get an entry of its own.

**Meanwhile.** Expect repeats among uncertain rows, and compare them with what was acknowledged.

**Test.** `test_uncertain_twice.py`. Later code may give the seed other faults.
