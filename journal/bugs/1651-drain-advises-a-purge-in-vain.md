# 1651. A drain advised a purge that emptied the trash and did not end the wait

**Fixed.** An independent tester of the operator's tools left a peer out of a restore, drained it, and followed the advice that [bug 1560](1560-a-drain-that-does-not-say-why.md) added.

**Cause.** That peer raises the alarm for lost commits. No purge ends the search while the alarm lasts, nor while a cell is searching or a peer is silent. The rest of the trash is purged all the same.
The command named none of these conditions, and the documents lacked the first.

**Fix.** The command and the documents name all three, and `RESUME EXPIRY` as the first step. What a purge does is unchanged.

**Cost.** None.

**Tests.** `test_a_drain_after_the_alarm_names_both_of_its_remedies` in `recovery/test_drains_that_must_end.py`.
