# 1100. Whoever has one peer's file can read, add rows and run `recover`

**Partly fixed.** Found by a review of the project's documents. The thief put another root token into the file, and ran the usual program.

**Cause.** Only the peer that is asked checks a token for a query, an append or a recovery, and it has the root token's fingerprint from its own file.

**Fix.** Each hello has a digest of the root token's fingerprint and verifier, and peers that differ refuse each other. The edited peer then has no voter, member or arbiter to ask.
A tester of the fix found no way past it with this version's program. But version 2 sends no digest, so the guard is whole only from `upgrade activate` on.
To send the arbiters an administrator's key with a claim was rejected, since any of 127 peers could then log in with it.

**Cost.** All peers' files must have the same `root_token`. A test that demanded that the edited peer take the token now demands only that it change nothing.

**What is left.** With a program of their own, whoever has a peer's file can still read and add rows, and take the catalog over, until that peer is revoked. **Meanwhile.** Revoke a stolen peer at once.

**Tests.** Three in `theft/test_admitted_leaks.py`, and a fourth for what is left.
