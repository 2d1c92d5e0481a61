# 1212. A table that was in the trash at `RESUME EXPIRY` kept its hold

**Fixed.** An independent tester of the promises brought such a table back, and its rows never expired.

**Cause.** The command passed over the trash.

**Fix.** It releases those tables too.

**Cost.** None. It begins when the upgrade is finalized.

**Tests.** The first of `tests/recovery/test_small_remains_of_recover.py`.
