# 1075. A dead voter is never replaced once copying the catalog takes over 10 s

**Fixed.** An independent tester of the core found it.

**Cause.** A learner counts as silent until it has its whole image, and is dismissed.

**Fix.** A learner's wait begins anew with each further piece that it fetches. Starting over does not count, so one that cannot write its copy is still dismissed.

**Cost.** A slow learner is kept though another might be quicker. Each piece of 1 MiB must still come within 10 s.

**Tests.** `tests/partitions/test_voter_never_replaced.py`.
