# 2140. Large stripes took a peer past its memory

**Fixed.** It came with [larger stripes](../fewer-stripes.md), and was in no release. Several wide tables at once were [bug 2141](2141-wide-tables-sealed-together.md).

**What happened.** A table of 300 random doubles got appends of 1,000 rows, so each member's fragment grew to 40 MiB. Sealing has that in memory twice over.

With the limit of 80 MiB that deploying.md gives for many peers to a machine, peers took 130. They now take 74 to 76.

The test of sealing's memory had missed it. Its appends have 1,250 rows, and only those of up to 1,024 make large stripes.

**Why.** The catalog's limits for a stripe knew nothing of the members' memory. A member sealed two stripes at once, whatever their size.
And it asked for room by a stripe's lines, of which a wide table has so few that no cache made way.

**The fix.**

- A member with less than the usual memory has an open stripe closed at that part of a large one (`Settings::outgrows`), but never below a bulk load's size.
  It proposes the `CloseStripe` that there always was, so the catalog stores nobody's memory, and old logs replay as they did.
- Files of more than a sixteenth of the budget are made one at a time, whether they are sealed or repaired. No call to another peer is made during that turn.
- Each turn of sealing asks for room for the file so far, which may move as it grows.

The three were not measured apart.

**What it costs.** With 80 MiB a stripe of small appends closes at 625,000 rows, 10,240 appends or 16 million values. So one such member gives its groups about three times the stripes.

**What it does not cover.** A peer that is restarted with less memory, or takes over a slot from peers with more, must still seal or repair the stripes as they are.

The test is `test_large_stripes_keep_to_the_limit`, in `tests/test_memory_of_sealing.py`.
