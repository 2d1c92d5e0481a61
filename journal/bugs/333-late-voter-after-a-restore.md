# 333. One voter from before a restore overthrows the restored catalog

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. Fourteen peers were put back to cold copies while one voter was off, and acknowledged new appends. That voter returned with the disk that it had.
The new appends vanished, an older table became unreadable, and mostly no alarm showed. That breaks promises 1, 25 and 54.

**Cause.** A returning voter kept its own checkpoint if that was later than the one that it had copied. The lost history had a higher term, so it counted as later, and then won the election.
With no leader, the survey chose the same log. And no voter could call an entry of a higher term lost, since it might be yet to come.

**Fix.** Behind a leader's barrier, a voter keeps its checkpoint only if the leader's log has that entry. With no leader, the best log is passed over if it contradicts what five voters have committed (`voter/rejoin.rs`).
A leader that is asked about an entry beyond its own commits a new one, and calls the entry lost if it is still beyond that (`voter/alarm.rs`).

**Cost.** None while at most four disks are bad.

**Tests.** `test_late_voter_after_a_restore.py`.

**Attacked.** After a blackout the late voter still won if the restored log had grown longer than its own, or if four others were off. Both are mended, and in the test.
