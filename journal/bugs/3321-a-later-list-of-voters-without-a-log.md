# 3321. A restored cluster did not start beside a later list of voters

**Fixed.** The simulation found it, in 2 of 94 seeds of `--restores --give-up`. It then showed on 30 real peers. Every request got `no_quorum`, and the voters said that their best log was older than a known list.

**Cause.** A `recover` after the backup had chosen voters of which at most four had a vote in the copies. One directory had `restore` and no copy. Its peer had no vote, so it brought the list and no log.
The voters go back from a list if five of its members have a log that lacks it, or if only logs from before the restore have it. Here too few had any log, and none had the list.

**Fix.** They also go back if no log has it, none was written since the restore, and so many of its members answer that one would have it with four bad disks (`is_not_of_the_copies`).

**Cost.** Say that a restored cluster has only ever run under a `recover`, and over four of those voters lose their logs. It now goes on from the copies and raises the alarm, where it waited for `recover`.

**Test.** `recovery/test_restore_beside_a_later_list_of_voters.py`.
