# 1101. `recover` brings a revoked token back

**Partly fixed.** Found by a review of the project's documents. An administrator who was revoked in the lost end purged a table.

**Cause.** A recovery looked only at the list of its own peer.

**Fix.** It asks the peers which tokens their later lists lack (`catalog::recovery::revocations`). Another peer's list only takes tokens away, since that peer may be stolen.
That first failed after a blackout that cost the one peer who knew its `catalog/`. So each peer also keeps a copy beside its fragments.
Each peer also lists the tokens that it has seen revoked, and revokes them again if it finds them valid after a recovery.

One peer's word cannot stop a recovery: a peer that alone remembers a revocation looks just like a stolen one that has made it up, and a cluster that is down has no other way out. A restore brings back the tokens of its backup, as it does all else.

**Cost.** From a recovery until its given-up rows are purged, a stolen peer can revoke any token but the last administrator's. At first it could stop the recovery too, so it takes five peers to refuse the token that runs it.

**What is left.** A revoked administrator can run `recover` if under five peers remember the revocation. The token is revoked again within seconds of that. **Meanwhile.** Start every peer that you can while the catalog is down.

**Tests.** `recovery/test_what_recover_leaves.py` and `recovery/test_revoked_tokens.py`, whose last case shows what is left.
