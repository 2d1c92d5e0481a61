# 1003. A backup that is unpacked over later files loses the next append

**Fixed.** Found by an independent tester of the operator's tools. After `tar -x` over the directories, the next acknowledged append made its stripe unreadable.

**Cause.** Each member still had a sealed file of a stripe that the restored catalog called open. The file counted as held, but no piece can join a file. Later logs of the catalog could also undo the restore.

**Fix.** Members close an open stripe that has a file, and their pieces take the place of a file of another version.
To close the stripe would not have been enough: the longer files would have been reported as sealed, and would have matched no name after a fold. Such a file is now never reported.
Three attempts at later logs failed. To refuse the directory broke the interface's promise that a peer starts on an older copy. To set aside the files that the next start had not found took the backup's own, as an independent tester showed. To delete a later log, with [a leap](../restores.md), could delete every voter's.
The fourth needs no guess: a peer without a log, a panel or a note has empty files of those names, so its backup writes over the later ones (`consensus::seat::leftovers`). A backup of version 2 lacks them, but its roster
is older than the log and does not name the peer, which no crash brings about. That log is set aside.
An empty patch would not do, since it makes its checkpoint count as damaged. A large checkpoint has a patch of no base instead.

**Cost.** If all members have the longer file and no pieces, the stripe stays readable but unsealed, and cannot move (*read*).

**Tests.** `recovery/test_restore_over_the_old_files.py`, `recovery/test_backup_unpacked_after_a_start.py` and `recovery/test_files_left_by_a_restore.py`.
