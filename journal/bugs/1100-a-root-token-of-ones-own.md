# 1100. Whoever has one peer's file can read, add rows and run `recover`

**Partly fixed.** Found by a review of the project's documents. The thief put another root token into the file, and ran the usual program.

**Cause.** Only the peer that is asked checks a token for a query, an append or a recovery, and it has the root token's fingerprint from its own file.

**Fix.** Each hello has a digest of the root token's fingerprint and verifier, and peers that differ refuse each other. The edited peer then has no voter, member or arbiter to ask.
A tester of the fix found no way past it with this version's program. But version 2 sends no digest, so the guard is whole only from `upgrade activate` on.
To send the arbiters an administrator's key with a claim was rejected, since any of 127 peers could then log in with it.

A thief with a program of their own has all that the true peer had, so until the revocation no other peer can tell the two apart. It can do what a true peer may do with no client behind it.

- *Adding rows* cannot be refused, since a listener on any peer appends with no token.
- *Reading* cannot either. Repair and the building of rollups run with no token, and every peer takes queries, so it is shown readers' tokens.
- *Taking the catalog over* could be closed, and was not. The plan was that voters sign each list of voters and each cell's feed, and an administrator each claim. A trial showed that this would stop no thief:
  with reports that any peer may make, one without a vote had the sound voters hand it the lead within about a second. A fix must withstand a stolen leader, or keep the vote from machines that can be stolen.
  [stolen-peers.md](../stolen-peers.md#what-would-keep-a-thief-from-the-catalog) has both designs, and what stands in their way.

One way is closed: after a `recover`, the thief can no longer revoke tokens and peers ([bug 3061](3061-revoked-tokens-come-back.md)).

**Cost.** All peers' files must have the same `root_token`. A test that demanded that the edited peer take the token now demands only that it change nothing.

**What is left.** With a program of their own, whoever has a peer's file can still read and add rows, and take the catalog over, until that peer is revoked. **Meanwhile.** Revoke a stolen peer at once.

**Tests.** Three in `theft/test_admitted_leaks.py`, and a fourth for what is left.
