# 1101. `recover` brings a revoked token back

**Partly fixed.** Found by a review of the project's documents. An administrator who was revoked in the lost end purged a table.

**Cause.** A recovery looked only at the list of its own peer.

**Fix.** It asks the peers which tokens their later lists lack (`catalog::recovery::revocations`). Another peer's list only takes tokens away, since that peer may be stolen.
That first failed after a blackout that cost the one peer who knew its `catalog/`. So each peer also keeps a copy beside its fragments.

**Cost.** A stolen peer can have tokens revoked by a recovery. At first it could stop the recovery too, so it takes five peers to revoke the token that runs it.

**What is left.** A peer that starts only after a `recover` or a restore does not repeat the revocations of tokens that it knows. A revoked administrator can run `recover` if under five peers remember. **Meanwhile.** Check `shardcount token list` afterwards, and revoke them again.

**Tests.** `recovery/test_what_recover_leaves.py` and `recovery/test_revoked_tokens.py`.
