# 1023. A second cluster is founded under the same ids

**Partly fixed.** Found by a review of the project's documents. It was only read.

**Cause.** `found` looked only at the peer's directory, which may have been emptied.

**Fix.** It refuses if it was run before and its permit is gone.

**What is left.** An image of the first seed that still has its permit founds a second cluster, if all other seeds are empty. Where a file system has no locks, two processes can share a directory. **Meanwhile.** Take images only after the cluster has formed, and keep each `dir` on a local file system.

**Tests.** `test_founded_once.py`.
