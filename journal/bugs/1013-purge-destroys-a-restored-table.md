# 1013. A purge of the trash destroyed a table that was already restored

**Fixed.** A review of the documents found it. The restored table stayed `range_unavailable`.

The end of a salvage forgot all tails, from which the members still had to copy. A tail now lasts as long as its copy. Keeping it until 14 members have the copy would not work, since they never report that.
So the files of the original stripe stay until both are purged. This begins when the upgrade is finalized.

**Tests.** The second of `tests/recovery/test_what_recover_leaves.py`, and `a_tail_lasts_as_long_as_its_copy`.
