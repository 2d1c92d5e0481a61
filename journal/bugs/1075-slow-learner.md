# 1075. A dead voter is never replaced once copying the catalog takes over 10 s

**Open.** An independent tester of the core found it.

**Cause.** A learner counts as silent until it has its whole image, and is dismissed.

**Fix.** None has been tried yet.

**What is left.** A dead voter is not replaced if copying the catalog takes over 10 s. **Meanwhile.** Raise `voter_grace_ms`.

**Tests.** `tests/partitions/test_voter_never_replaced.py`.
