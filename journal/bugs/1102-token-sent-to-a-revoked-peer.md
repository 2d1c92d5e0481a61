# 1102. Commands sent an administrator's token to a revoked peer

**Fixed.** Found by a review of the project's documents. With a second copy of `cluster.json`, 5 of 100 commands sent the token to the thief.

**Cause.** `revoke` mended only the file that it was run with, and a revoked peer's certificate stays valid.

**Fix.** A command shows its token only to a peer that others speak for (`client/src/revoked.rs`). Five are sure. If fewer answer within a second, most of those decide, and a peer alone is never enough.
Every request passes that check in the transport, and the question is repeated after 30 s. `bench` asks once, and refuses a file that lists a revoked peer.
Addresses in `--peer`, and a file of one or two peers, are the operator's own choice, and are asked as they are given.

The first fix left a peer out only if two of the first three replies named it. That failed open when the others were down or slow, or one of them lagged. A tester also found that `invite` made its client without ids.
Where the peers that answer have missed the revocation themselves, it is [bug 53](53-revoked-peer-gets-in.md).

**Cost.** Up to ten more handshakes for each command, and a second if under six peers answer. With one peer left, a command needs `--peer`, as its error says. A client with no token can learn the ids of revoked peers.

**Tests.** `test_a_copy_of_cluster_json_does_not_show_its_token_to_a_revoked_peer` in `theft/test_admitted_leaks.py`, `theft/test_invite_after_revoke.py`, and those of `client/src/revoked.rs`.
