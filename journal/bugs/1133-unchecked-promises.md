# 1133. Many promises have no check on real processes

**Open.** A review of the promises found it: 78 of 242 have none, and 72 only in part.

**Cause.** The promise check grew from a shorter list.

**Fix.** None has been tried yet.

**What is left.** The promise check does not cover every promise. **Meanwhile.** None.

**Tests.** It is a fault of the tests.
