# 1023. A second cluster is founded under the same ids

**Partly fixed.** Found by a review of the project's documents. It was only read.

**Cause.** `found` looked only at the peer's directory, which may have been emptied.

**Fix.** It refuses if it was run before and its permit is gone. A peer that cannot lock its directory no longer starts.

**Why the rest has no fix.** An image from before the founding, with all other seeds empty, is bit for bit the cluster's first start, and hears the same. Whatever lets the one found lets the other.
A permit that expired would break a late first start, and still not stop an early loss ([248](248-one-more-step-after-init.md)). One that named its inode would stop copies of files, but no image of a disk.

**What is left.** An image of the first seed that still has its permit founds a second cluster, if all other seeds are empty. **Meanwhile.** Take images only after the cluster has formed.

**Tests.** `test_founded_once.py`.
