# 3285. Spooled records kept a wrong clock's time, though their peer had reached the cluster

**Fixed.** An independent tester of the operator's tools found it, with a clock that was 400 days behind. After a crash, the records were stored with that time, and a retention expired them.

**Cause.** A listener asked for the cluster's time only before an append, and only the chunks that were made afterwards had it.

**Fix.** It asks from its start. If records have come before the answer, the time of its start is saved in `spool-starts`, under a hash of the run's key (`spool::clock`). Version 4 passes over that file.

**Cost.** One more round of questions at each start, and a small write if records came first.

**Test.** `test_records_from_before_a_peer_learned_the_time_get_it_after_a_crash`.
