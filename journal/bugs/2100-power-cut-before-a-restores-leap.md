# 2100. A power cut before a restore's leap gave one snapshot a second answer

**Fixed.** It was what remained of [bug 1785](1785-numbers-given-twice-after-a-restore.md).

**Cause.** A new leader writes an empty entry, and then the leap. If all voters stopped between the two, the next leader took the empty entry for the copies' last, and left it its old number.
The abandoned history may have given that number to an append. It does so as a rule after copies of running peers, and after copies of stopped ones if their last append was in four logs at most.

**Fix.** `restore` notes the term of its copy's last entry. Empty entries of later terms at the end of the log leap too, also in a migration (`catalog::steward::leap`).

**Cost.** If a backup's very last entry is an empty one, and the first leader's own copy lacks it, its number gets `unknown_snapshot`. The number before it has the same rows.

**Rejected.** Terms that begin above N would mark the new entries exactly, and need no note. But `recover` takes its term from the clock, and such terms would hide which recovery is the later.

**Without `restore`** nothing says where the copies ended. That is part of [a limit](1400-late-voter-of-an-undone-recovery.md).

**Test.** `test_a_power_cut_between_the_first_leaders_empty_entry_and_its_leap` in `recovery/test_restore_command.py`.
