# 1101. `recover` brings a revoked token back

**Fixed.** Found by a review of the project's documents. An administrator who was revoked in the lost end purged a table.

**Cause.** A recovery looked only at the list of its own peer.

**Fix.** It asks the peers which tokens their later lists lack (`catalog::recovery::revocations`). Another peer's list only takes tokens away, since that peer may be stolen.
That first failed after a blackout that cost the one peer who knew its `catalog/`. So each peer also keeps a copy beside its fragments.
Each peer also lists the tokens that it has seen revoked, and revokes them again if it finds them valid after a recovery.

For a while it took five peers to refuse the token that runs the recovery, since one stolen peer could otherwise keep the cluster down. So a revoked administrator could still run it.
The two cases look alike to the peers, but only the operator can write to a peer's disk. Now one peer's word counts, the recovering peer logs whose it is, and a file `disbelieve-pN` in its directory has that peer passed over.
A tester found that nobody could recover if the administrators had changed in the lost end, and only the copies had the new token. So the recovering peer goes by its own copy too. Any peer that names a revocation has a list with a valid administrator.
Since version 5 a revocation has a proof, and one peer's word no longer counts ([bug 3061](3061-revoked-tokens-come-back.md)).

**Cost.** Before version 5 is final, a stolen peer can hold a recovery up until the operator makes that file. From a recovery until its given-up rows are purged, it can revoke any token but the last administrator's.

**Tests.** `recovery/test_what_recover_leaves.py` and `recovery/test_revoked_tokens.py`.
