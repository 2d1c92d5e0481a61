# 198. `recover` gave up an acknowledged append that the voters who were left all had

**Fixed.**

Found while trying to bring about [bug 85](85-seen-and-never-traced.md). On a starved core, `of_recoveries_at_once_exactly_one_succeeds` once counted one row where two had been acknowledged. It kills five voters just after an append.

A recovery keeps what any voter that answers knows to be committed ([lost-log.md](../lost-log.md)), and each said only what Raft had told it. But an acknowledgement does not wait for Raft's notice. It waits for seven voters to take
the entry's *mark*. Followers that have begun an election ignore the old leader's notice, and still take its mark. If that leader is then lost with four others, nobody counted the entry as committed.

That run's log shows many elections, but not whether this is what happened in it. The test below makes it happen, and loses the append every time without the fix.

A voter now reports its mark too, which is always of a committed entry. Of the seven that took it, two are left after five losses. Marks are in memory, so the last moment's appends were still given up if those two had restarted as well.

So a recovery also keeps the entries that may have had a quorum, if five voters have sound logs: no later leader can then have committed others in their place (`catalog/src/recovery/tail.rs`). With fewer logs, those appends go to the trash.

**Cost.** The reply to a survey has one more field.

**Tests.** `a_recovery_keeps_an_append_whose_leader_was_lost_just_after_acknowledging_it` and the test after it, in `catalog/tests/faults.rs`, and the unit test in `voter/image.rs`.

**Attacked.** By reading, and with that unit test. A mark comes from a barrier, an applied entry or another mark, so it is never of an uncommitted entry, and the alarm does not read it. But at first it took the place of the voter's own note.
A mark beyond the end of the best log then matched no entry, and hid a note that did. Both are now reported, and a mark vouches for all earlier entries of its leader.
[199](199-a-lost-recovery-outranks-later-ones.md) and [200](200-recover-of-a-working-catalog.md) are two more ways in which `recover` dropped what a log had.
