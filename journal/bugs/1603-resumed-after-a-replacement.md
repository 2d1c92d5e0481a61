# 1603. A load that was resumed after a replacement claimed rows that the table lacked

**Fixed.** An independent tester who recorded clients under faults found it. A load into a look-up table stopped at a bad row, the table was replaced, and the load was resumed. It said that the table had all 100 rows, and it had 30.

**Cause.** Since [bug 1057](1057-late-requests-store-rows-twice.md), a replacement hands the producers on, with their notes. The loader took a note for rows that the table has.

**Fix.** Its notes name the table's version by 20 bits of its id, and `--resume` refuses another's. Emptying the notes at a replacement was rejected, since a sender that keeps an offset there needs it still.

**Cost.** Version 2's loader cannot resume this one's loads. Its own notes name no version, so CHANGELOG.md says to finish its loads of look-up tables before the upgrade.

**Tests.** `test_a_load_is_not_resumed_in_a_version_that_lacks_its_rows` in `producers/test_producers_across_a_replacement.py`.
