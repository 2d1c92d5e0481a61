# 1005. A dropped table was purged within its day when disks filled

**Fixed.** Independent testers of overload and of the tools for operators found it, as did a review of the documents. Spill files, an append token, or a drain beside one full disk were enough.

**Cause.** A cell without room purged its oldest dropped table. Each query could spill into half of what was left, and kept it for 20 s. A peer that was being drained counted as gone.

**Fix.** Full disks purge only rows that expired because time passed. All spill files of a peer share one budget. Idle ones go when it is crowded, and all go when other writes need the room. A draining peer counts until it has drained.

**Cost.** Appends are refused until an administrator makes room. A query whose file has made way computes those tasks again.

**Tests.** `test_trash_on_full_disks.py`, `test_spill_files_fill_disks.py` and `test_trash_purged_during_a_drain.py`, in `tests/trash`.
