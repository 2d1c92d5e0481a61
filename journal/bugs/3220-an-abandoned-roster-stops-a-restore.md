# 3220. An abandoned list of voters can stop a restore

**Fixed.** Found by `simulate --restores --give-up`, at one of its first 24 seeds. A `recover` since the backup had chosen nine voters, and one of them had `restore` and no copy. Its list spread to all, and the restored catalog never started. An independent tester showed the same on real peers once ten votes had moved since the backup, also at a later blackout.

**Cause.** Peers go back from such a list only if five of its voters have logs (`consensus::seat::abandoned`). Five of these nine had not been voters at the backup, and had none.

**Fix.** It is also enough that only logs from before the restore have the list, and that under five of its voters have it or are silent (`consensus::seat::restored`). It costs nothing.
While more are silent, or if the list has under nine voters, the voters still wait, and `recover` goes on from the copies.

**Test.** `a_roster_that_nine_of_its_voters_lack_is_not_of_the_copies`.
