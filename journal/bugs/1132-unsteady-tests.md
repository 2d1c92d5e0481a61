# 1132. Tests fail now and then, or skip themselves

**Open.** A review of the journal found it.

**Cause.** Timing on a crowded machine, and tools that may be missing.

**Fix.** None has been tried yet.

**What is left.** A few tests fail now and then on a crowded machine. **Meanwhile.** None.

**Tests.** It is a fault of the tests.
