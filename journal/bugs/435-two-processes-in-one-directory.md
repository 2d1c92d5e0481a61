# 435. A second process can be started on a running peer's directory

**Fixed.**

**How it showed.** Found by reading, and then shown on real peers. Processes with other ids were started on the directories of five running peers, as a wrong `dir` would do. Each set the running peer's files aside, and wrote its own in their place.
After a restart, acknowledged rows got `range_unavailable`, with nine fragments in reach. With the same id no row was lost in three runs, but nothing kept the two from deleting or overwriting each other's files.

**Cause.** Only its ports kept a second process out. They do not if it has other addresses, or a network of its own, as in a container.

**Fix.** A peer locks its directory before it reads it, until it ends (`shardcount/src/daemon.rs`). A second process waits 5 s for the lock, and then ends with status 1 and says why.

**Cost.** A peer that is started at a new address on the same directory no longer makes the old process end: that must be stopped first.
Where a directory cannot be locked, the peer warns and runs as before. The lock may not reach other machines that share a file system.

**Tests.** `test_directory_in_use.py`.
