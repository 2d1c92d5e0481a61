# 1100. Whoever has one peer's file can read, add rows and run `recover`

**Open.** Found by a review of the project's documents. The thief put another root token into the file, and ran the usual program.

**Cause.** Only the peer that is asked checks a token for a query, an append or a recovery, and it has the root token's fingerprint from its own file.

**Fix.** None was tried.

**What is left.** Whoever has a peer's file can read and add rows until that peer is revoked, and can run `recover` while five voters are out of reach. **Meanwhile.** Revoke a stolen peer at once.

**Tests.** Three in `theft/test_admitted_leaks.py`.
