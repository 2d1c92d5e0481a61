# 1003. A backup that is unpacked over later files loses the next append

**Fixed.** Found by an independent tester of the operator's tools. After `tar -x` over the directories, the next acknowledged append made its stripe unreadable.

**Cause.** Each member still had a sealed file of a stripe that the restored catalog called open. The file counted as held, but no piece can join a file. Later logs of the catalog could also undo the restore.

**Fix.** A peer lists its starts, and leaves a file for each with the names that it found (`store::starts`). A copy overwrites only the list, and the peer then sets the later files aside.
At first it refused to start, which broke the interface's promise that a peer starts on an older copy.
Fragments are too many to list, and a backup from version 2 has no list, so members also guard themselves. They close an open stripe that has a file, and their pieces take the place of a file of another version.
To close the stripe would not have been enough: the longer files would have been reported as sealed, and would have matched no name after a fold. Such a file is now never reported.

**Cost.** A peer refuses a backup that was copied over files from more than 64 starts later. If all members have the longer file and no pieces, the stripe stays readable but unsealed, and cannot move (*read*). Later logs beside a backup from version 2 are not noticed.

**Tests.** `recovery/test_restore_over_the_old_files.py` and `recovery/test_files_left_by_a_restore.py`.
