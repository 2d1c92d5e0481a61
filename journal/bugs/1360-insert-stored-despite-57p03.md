# 1360. An `INSERT` that gets 57P03 is stored, and the guide says to try again

**Fixed.** An independent tester of clients paused five voters under twelve writers. Each tried again, and had its row twice.

**Cause.** Only the timeout of a change was sent as 40003. `no_quorum` leaves it in doubt too, but shared 57P03 with refusals that are final.

**Fix.** Every error that leaves a change in doubt is 40003, with a detail that says to look first.

**Cost.** None.

**Tests.** `tests/summaries/test_insert_without_a_quorum.py`.
