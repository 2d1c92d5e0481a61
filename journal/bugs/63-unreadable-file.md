# 63. One unreadable file kept a peer from starting, and a frozen file system stopped its queries

**Fixed.**

A flipped bit in one fragment's inode ended the peer at every start. Under `fsfreeze`, all queries at a peer timed out, and moves waited for it.

Any error of `open` was fatal at the start: for fragments, for the log, for the measuring under a cap and for the catalog's files. And `open` asked for writing, which waits on a frozen file system.

A fragment or a segment that cannot be opened now counts as unreadable, and is kept ([bug 3](03-passing-read-errors.md)). A damaged inode can be neither replaced nor removed, so the rebuilt fragment is
then named `ID.spare`. A file of the catalog counts as lost only if it fails twice while a trial file can be written and read back. If the trial fails too, the peer does not start, since a passing fault must
not cost every voter its log. Files are opened for reading only. A disk that takes over 30 s for one block is listed in `peers.full`, and moves do not wait for it ([bug 4](04-dead-disk.md)).

It costs a second name for fragments, which earlier programs pass over. A damaged inode stays until the file system is checked, and a voter that has one among its catalog's files cannot vote until then.

Tests: `test_dead_disk.py` (the flipped inode, the frozen file system), `crates/store/tests/faults/read_errors.rs`, `crates/catalog/src/files.rs`.

**Attacked.** Every file of a voter and of another member was made unopenable at once: both started, were repaired, and outlived four further losses. The test in `files.rs` fails if the error is
fatal, and if the trial is ignored. But a segment that could not be removed failed all erasing, so a peer with several slots never took a piece again. It now counts like one that cannot be read
(`a_segment_that_cannot_be_removed_does_not_stop_the_erasing_of_others`).
The mend was run in [the storms](../deleting.md#storms), with every removal failing on up to six peers for some seconds. All of them took pieces again.
