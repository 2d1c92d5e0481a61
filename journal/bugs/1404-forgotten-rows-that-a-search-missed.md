# 1404. A search misses some of the rows that five voters forgot

**Fixed.** Found when a second reader had a test's earlier order of kills put back. In about one run of three, only 12 or 36 of 48 acknowledged rows reached the trash.

**Cause.** There were two.

- A member lists a stripe's appends as spent before it seals them. If the blackout came before any member had the file, the stripe's id was never reserved, and the search took the list for that of a stripe that the catalog has.
- The catalog had forgotten a label, and then passed the snapshot of the definition that had it. Members wrote the poorer definition over that one.

**Fix.** After the alarm, a list settles its appends only if the catalog has a stripe of that very name (`peer::salvage::plan`). A definition that its successor cannot decode is kept beside it (`store::definitions`).

**Cost.** After the alarm, rows that were purged while their pieces were still in the members' logs turned up among the given-up rows. That became [bug 1583](1583-purged-rows-return-after-the-alarm.md).

**Tests.** `a_tail_with_four_members_off` in `recovery/test_commits_that_five_voters_forgot.py`.
