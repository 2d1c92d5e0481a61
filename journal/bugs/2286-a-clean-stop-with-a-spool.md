# 2286. A peer stopped with status 0 while its spool had an earlier run's records

**Fixed.** A script that erases a disk after a clean stop would have lost them.

**Cause.** The status went only by the records of the run that was ending.

**Fix.** It is 1 while any records wait in the spool.

**Test.** `test_a_peer_that_cannot_commit_spools_what_it_has_when_it_stops`.
