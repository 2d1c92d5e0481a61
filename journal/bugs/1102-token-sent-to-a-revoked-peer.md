# 1102. Commands sent an administrator's token to a revoked peer

**Partly fixed.** Found by a review of the project's documents. With a second copy of `cluster.json`, 5 of 100 commands sent the token to the thief.

**Cause.** `revoke` mended only the file that it was run with, and a revoked peer's certificate stays valid.

**Fix.** Before a command shows its token, it pings seven of the file's peers, and the first three replies say who is revoked (`client/src/revoked.rs`). Every request passes that check in the transport.
A peer is left out if two name it. One would not do: a thief could then name all the others, and so draw every token to itself.
Addresses in `--peer` have no ids, and are asked as they are given. A tester of the fix found that `invite` made its client without ids.

**Cost.** Up to seven more handshakes for each command, and a second if under three peers answer. A client with no token can learn the ids of revoked peers.
Peers that have missed a revocation cannot name it, which is [bug 53](53-revoked-peer-gets-in.md).

A second reader noted that the check fails open. To fail shut would deny `status` to an operator with one or two peers left.

**What is left.** A command with an older copy of `cluster.json` may send its token to a revoked peer if under two others answer within a second. So may `bench`. **Meanwhile.** Run `revoke` with each copy, or hand out the new file.

**Tests.** The last of `theft/test_admitted_leaks.py`, `theft/test_invite_after_revoke.py`, and those of `client/src/revoked.rs`.
