# 1401. The old machine of a moved peer takes its place again

**Fixed.** Found by a tester, by reading. A peer was moved, and its old machine started it again. The process with the stale disk ended the one that had all the fragments.

**Cause.** A process looked for a running twin only if its own address had changed ([1300](1300-trial-restore-ends-the-cluster.md)).

**Fix.** Every process with a directory asks a few voters where its id is listed, and does not start if it answers there (`catalog::whereabouts`). In a blackout nobody can tell it, and the later of the two wins, as one old disk.

**Cost.** Up to five calls at each start, and a second's wait if those voters hang.

**Tests.** `its_old_machine` in `recovery/test_trial_restore.py`.
