# 1610. The sole voter of an undone `recover` outran its check, and the restored cluster lost rows

**Fixed.** CI found it: `test_interrupted_recover_then_restore.py` now and then counted 10 rows of 60. The peer that ran `recover` had crashed with its new log, and was left out of a restore.
As it started it logged that it had gone back from its list of voters. Then it led the catalog, and enlisted all others.

**Cause.** The fix of [1400](1400-late-voter-of-an-undone-recovery.md) held back only the news of the list, while the peer took its seat alongside. A sole voter needs nobody for that.
In CI's log Raft started 5 ms after the verdict. By reading, the log then had a new entry, so it was not set aside, and a second attempt at the seat began under the lost list. The next change of voters made a list that nobody shunned.
A survey of five voters or fewer can never find five bad disks, so the same held for those.

**Fix.** Under nine voters commit nothing for a client, so such a recovery can wait. Its claim was on nine arbiters or more before it had a log.
Without a leader a peer now resumes such a log only once five other peers show a list of that recovery (`consensus::seat::unfinished`). Until then it does not tell of its own list either, and keeps looking for a leader that has outlived it.
That also mends the start in a blackout, which was left of 1400.

**A wrong guess.** The first design counted any list with the recovery's index. A `recover` of the restored cluster gets the same index, and would have woken the waiting peer as its rival. So the lists must share a voter. That was found by reading.

**Cost.** A peer that restarts in the first seconds after a `recover` surveys the arbiters and seeds once or twice more. If under five peers that know of the recovery are up, it waits for them. No format or message changes.

**Tests.** The cases `with_its_new_log_while_the_others_pause` and `with_its_new_log_into_a_blackout` in that file, which both failed before. `test_without_a_restore_the_recovery_goes_on` there, and those of `seat::unfinished`.
The case that CI failed then passed 21 runs of 21. Kills from 0 to 4 s after the new log passed too, with and without a blackout.
