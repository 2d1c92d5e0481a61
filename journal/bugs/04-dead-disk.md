# 04. A disk that died or turned read-only under a living peer counted as whole

**Fixed.**

With every call failing, status said 0 degraded, nothing was repaired, and five such disks in turn lost rows. Queries that needed them got `overloaded`.

Only a wrong checksum changed the store's index. A failed `open`, a failed listing and a failed probe were all thrown away, and so was a listing that took too long. Files
were opened for writing even to be read, so a read-only disk served nothing.

Any error of reading, but a lack of descriptors or memory, now takes the fragment out of service ([bug 3](03-passing-read-errors.md) has how it comes back). Each status, each such
error and each failed probe make the peer read a fragment, and go on through the others for as long as that fails. Once anything has failed, that reads past the page cache. A peer whose disk has not answered for 5 s vouches for none of
its fragments. A probe that fails, or takes over 30 s, lists the peer in `peers.full`, so its fragments move after the grace period. Only a later probe takes it off the list.
A move does not wait for such a member if it keeps its slot. Files are opened for reading only.

It costs each peer one small read for each status. A device that dies under cached pages shows at the next write, which is at most 15 s later, and one that hangs 30 s after that. The rule for ending a move is part of how the catalog's log is applied, so that format changed.

Tests: `test_dead_disk.py`, `test_passing_read_errors.py::test_a_disk_whose_reads_hang_does_not_count_as_whole`.

**Attacked.** Read, and tried with the spells of [bug 3](03-passing-read-errors.md) at a grace of 3 s. Every disk came off `peers.full` again, and every stripe was whole.
