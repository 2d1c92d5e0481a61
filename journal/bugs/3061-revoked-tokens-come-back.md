# 3061. `restore` and `recover` can bring revoked tokens back

**Partly fixed.** Found by an independent review of the documents, and as a lead by a tester of the operator's tools.

**Fixed.** A directory that had `restore` and no copy kept the abandoned history's list of tokens. A `recover` at that peer took the list, and one elsewhere took its word that every newer token was revoked.
Such a list is now replaced at the first view, and until then needs four others. See [the present history](../present-history.md).

**What is left.** Nothing has been tried for these.

- A restore undoes the revocations since the backup. No copy knows of them, and the command would have to be told.
- `recover` loses a revocation if no peer that knows of it is back before the given-up rows are purged.
- So that a late peer can repeat one, any peer may revoke tokens until then, a stolen one too.

**Meanwhile.** Check `shardcount token list` after either command, and purge the given-up rows soon.

**Tests.** `test_rows_and_tokens_since_a_restore_outlast_an_odd_peer_that_starts_late` in `recovery/test_recover_after_a_restore.py`. `test_a_token_stays_revoked_after_a_restore` in that file is expected to fail.
