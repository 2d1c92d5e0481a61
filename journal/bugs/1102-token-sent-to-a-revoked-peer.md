# 1102. Commands send an administrator's token to a revoked peer

**Open.** Found by a review of the project's documents. With a second copy of `cluster.json`, 5 of 100 commands sent the token to the thief.

**Cause.** `revoke` mends only the file that it was run with, and a revoked peer's certificate stays valid.

**Fix.** None was tried.

**What is left.** A command that uses an older copy of `cluster.json` may send its token to a revoked peer's address. **Meanwhile.** Run `revoke` with each copy, or hand out the new file.

**Tests.** The last of `theft/test_admitted_leaks.py`.
