# 2600. A sound copy does not bring back a spool file's damaged middle

**Open.** It was found by reading, while [bug 2580](2580-a-copy-that-lacks-a-spool-file.md) was fixed.

A file is one append. So its count passes a damaged chunk that comes before a sound one, and a sound copy of the disk then takes those records for stored. They are counted as `damaged`.
An append for each sound part would keep them, for one more producer at each damaged place. So a design can end it, and it is no limit.

**Why that is not built yet.** The count at which a sequel begins is always the start of a file today, and three things rely on that: a route's `until`, a running listener's own batches, and the one attempt that names a batch's counts for a companion.
Each would have to split a batch where another copy was damaged, or would store the rest of it twice. That is worse than a loss that is counted.

**Test.** `test_a_copy_with_a_damaged_middle_leaves_those_records_to_the_sound_disk` shows it on real peers.
