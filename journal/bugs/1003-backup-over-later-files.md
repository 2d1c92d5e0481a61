# 1003. A backup that is unpacked over later files loses the next append

**Fixed.** Found by an independent tester of the operator's tools. After `tar -x` over the directories, the next acknowledged append made its stripe unreadable.

**Cause.** Each member still had a sealed file of a stripe that the restored catalog called open. The file counted as held, but no piece can join a file. Later logs of the catalog could also undo the restore.

**Fix.** A peer notices that its directory is a copy, and [the log leaps](../restores.md), which closes every stripe. It deletes a log of the catalog that is later than the backup's roster.
Two attempts failed. To refuse the directory broke the interface's promise that a peer starts on an older copy. To set aside the files that the next start had not found took the backup's own, if they had been lost in between, as an independent tester showed.
A backup from version 2 goes unnoticed, so members also guard themselves. They close an open stripe that has a file, and their pieces take the place of a file of another version.
To close the stripe would not have been enough: the longer files would have been reported as sealed, and would have matched no name after a fold. Such a file is now never reported.

**Cost.** If all members have the longer file and no pieces, the stripe stays readable but unsealed, and cannot move (*read*). Later logs beside a backup from version 2 are not noticed.

**Tests.** `recovery/test_restore_over_the_old_files.py`, `recovery/test_backup_unpacked_after_a_start.py` and `recovery/test_files_left_by_a_restore.py`.
