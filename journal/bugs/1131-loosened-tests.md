# 1131. Tests were made looser after they had failed

**Open.** A review of the journal found eleven.

**Cause.** Their limits were changed where the system should have been.

**Fix.** None has been tried yet.

**What is left.** Some tests ask less than they once did. **Meanwhile.** None.

**Tests.** It is a fault of the tests.
