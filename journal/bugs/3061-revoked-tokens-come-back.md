# 3061. `restore` and `recover` can bring revoked tokens back

**Limit.** Found by an independent review of the documents, and as a lead by a tester of the operator's tools.

**How it showed.** `recover` lost a revocation if no peer that knew of it was back before the given-up rows were purged. Until then any peer could revoke tokens and peers, a stolen one too. A restore undid every revocation since the backup, whoever knew of it.
And a directory that had `restore` and no copy kept the abandoned history's list of tokens, which a later `recover` believed.

**Cause.** A peer had nothing but its word for a revocation. The leader took that for a while, which was too long against a thief and too short for a late peer.

**Fix.** Five peers sign each revocation, and every peer keeps that proof (`catalog::revocations`, [the design](../proofs-of-revocations.md)). It is answered once most arbiters have it.
One holder has it repeated at any later time, also after `restore` on its directory, and the leader takes no revocation from a peer without one. The manual's restore keeps `revocations/`.
The abandoned list is replaced at the first view ([the present history](../present-history.md)).

A tester deleted every peer's list of tokens, and a `root` that was revoked in the lost end could then run `recover` and work again. It was the kept log's last administrator, and without it nobody could recover. Promise 190 says so.

The first leader of a cluster that version 4 had restored asked for proofs before version 5 was active, which `golden/test_version_4_until_finalize.py` showed. It now asks only when the restore's leap is still to be made.

**Cost.** About 2.5 KB for each revocation on every peer, two new requests, and three more rounds of calls in `token revoke`. All of it waits until version 5 is final.
A peer that heard of a revocation, and died before it had the proof, no longer counts by itself.

**What is left.** A restore in which no restored directory keeps its `revocations/` undoes the revocations since the backup.

No fix can exist within the interface. Take two histories from one backup, in one of which a token is revoked. `dir` holds all that a peer stores, so once every directory has gone back, all peers have the same bytes in both.
In the history without the revocation the cluster must answer as the backup did, so it takes the token in both. Only the operator can carry the news across, and keeping that directory is how. An independent reviewer tried to refute this, and failed.

**Meanwhile.** Keep `revocations/`, and check `shardcount token list` after a restore.

**Tests.** `recovery/test_proofs_of_revocations.py`, `recovery/test_recover_by_the_last_administrator.py`, `golden/test_revocations_before_finalize.py`, and one in `recovery/test_recover_after_a_restore.py`.
`test_a_restore_that_keeps_no_proof_undoes_a_later_revocation` in that file shows the limit.
