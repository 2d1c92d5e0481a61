# 1023. A second cluster is founded under the same ids

**Partly fixed.**

**How it showed.** Found by a review of the project's documents. It was only read.

**Cause.** `found` looked only at the peer's directory, which may have been emptied.

**Fix.** It refuses if it was run before and its permit is gone.

**What is left.** An image of p0 that still has the permit, and two processes in a directory that cannot be locked. No fix was tried.

**Tests.** `test_founded_once.py`.
