# 1631. After `recover`, purged stripes counted as unreadable while the search went on

**Fixed.** An independent checker's seed showed it ([1602](1602-seeds-that-do-not-finish.md)), and then real processes did. Status had two unreadable stripes for good, though every query was answered.

**Cause.** The stripes were open at the kept snapshot. The lost end let them expire, and ten peers deleted them. `recover` repeated the purge, but such a stripe stays listed while it may have a given-up tail, and six rows of appends that were cut short kept the search open.
Its members said that they lacked it. That fails `shardcount status`, and after a recovery any unreadable stripe holds up the drain of a dead peer. A table that the lost end had dropped and purged did the same.

**Fix.** A member does not report a stripe as lacking if its rows are purged and it is listed only for the search (`status::lacking`). Given-up rows that cannot be read show in `salvage.unreadable_rows`, as before.

**Cost.** None is known. Such a stripe is still listed, members still try to repair it, and those that are silent still count against it. By the code, a move of it cannot end before the search does if too few fragments are left.

**Tests.** `tests/recovery/test_purged_stripes_during_a_search.py`.
