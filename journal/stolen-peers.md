# A stolen peer is no administrator

## The problem

A token was checked only by the peer that the client called, and the catalog did whatever a peer proposed. Peers run on switches in street cabinets.
A thief needed no program of their own: the founding token's fingerprint is in the peer's file, so putting another there made them an administrator.

[docs/security.md](../docs/security.md#until-it-is-revoked) has the result, with what a thief can still do. The options were argued, and only the chosen ones were built.

## What the leader is shown

The catalog has each token's fingerprint and SCRAM verifier, and so has every peer. A proof must be something that neither yields.

| option | verdict |
| --- | --- |
| The token | A PostgreSQL client never sends it |
| SCRAM's `ClientKey`, whose digest is in the verifier | Chosen. A peer gets it out of a SCRAM proof, or derives it from a token. It needs nothing new in the catalog or the peers' files, so f03f0682's tokens work |
| A signature of the command, by a key derived from the token | A voter would learn no secret, and every voter and arbiter could check. But no existing token has a public key, and registering one takes the option above anyway. It is the next step |

The key is a secret, and proposals went through feeders, which are ordinary peers. So a command with a key takes a way of its own, straight to a voter. The key is not written to the log.
For that reason only the leader checks, and not the state machine, which also leaves the effect of old logs alone.

Deriving the key takes 4,096 rounds of HMAC. Programs often query and append under an administrator's token, so it is derived only when a change is proposed, off the I/O thread. A cache would have left the key in the memory of every peer that ever saw the token.
Commits and upkeep pay one `match` on the leader.

A request that revokes its own token may be delivered twice, and the second delivery is refused. A refusal must be final, so after more than one call it is reported as `no_quorum`.

## The other ways to the same end

`Command::proposer` has no catch-all, so a new command must be classed. Going through them found four that a cell's detector sends with no token, and one that any peer does.

| command | what a thief could do | now |
| --- | --- | --- |
| `Expire` | Move the horizon of any table with a retention into the future, hiding all its rows | It must be due by the leader's clock, or by five voters'. The leader's alone would let one slow clock stop all expiry |
| `DeleteExpired` | Then delete them for good | Only what the leader would purge itself on full disks |
| `Purge` | Make an administrator's slip final | Only at its age, or if the peers of a cell tell the leader themselves that they are full. `SetFull` can be forged |
| `Tick` | Age the trash by a day at once | Cut down to the time that the leader has seen pass, with a credit of 10 minutes. An allowance for each tick would have been multiplied by sending many |
| `RevokePeer`, which peers repeat after a `recover` | Revoke five members of a group, which loses its rows | Only while a recovery is open, and since version 5 only with [a proof](proofs-of-revocations.md) |

`Move` with forged `Holds` looked as bad, and is not: a member deletes a fragment only once its successor has said to it directly that it holds it.

## Left open

- Reports such as `Join`, `SetFull` and `Holds` name a peer, and the leader cannot tell who sent them, since feeders batch them. Checking at the first hop is no use, as a thief can pose as a feeder. They need signatures.
- The catalog's own messages are not signed. Any peer is believed about a newer list of voters, a recovery's claim and a cell's changes. The list of voters spreads by hearsay on purpose, and many fixes rest on that, so a partial check there would have risked
  the catalog's return after faults and stopped no thief. See the next section.
- A commit does not prove that 14 members have its pieces.

## What would keep a thief from the catalog

The first design had three parts: lists of voters that the previous voters sign, a claim that the administrator signs, and a signed feed. **It is not whole,** and so it was not built.
It keeps out a peer that has no vote, and the thief need not stay one. In 20 peers within one process, a peer without a vote proposed `SetStopping` for the other six without one and for one voter, and then for the other voters.
The sound leader gave it a vote after 0.4 to 0.6 s, and the lead after 0.8 to 1.0 s, in three runs of three. Every list of voters on that way would have been rightly signed. The leader alone checks commands, so it is then an administrator.

Signing those reports would only slow that down. Of 14 peers 13 vote, from 26 on each votes in turn, and any voter may stand for election. So a whole design must withstand a stolen **leader**:

| the thief's way | what closes it | what stands in the way |
| --- | --- | --- |
| As leader, it writes an administrator's command | The command is signed, and each voter checks that as it applies the entry. A warrant will not do, since the leader learns it | No released token has a public key. One can be derived from the warrant, but it must be registered by a quorum that is shown the warrant, and a stolen voter among them can log in with that. Tokens would have to be made anew, and a PostgreSQL client's peer still gets the secret |
| It writes `Expire`, `Purge` or `Tick` without grounds | Five peers sign the grounds | `apply` would check signatures, so they are in the log |
| It sends voters unequal entries, or wins an election with a log that lacks commits | Signed votes and acknowledgements, and a second round. With 13 voters and quorums of 9, that spares one liar | openraft has no such thing. This replaces the protocol, and the liar uses up one of the four losses |
| It gives a returning voter a false checkpoint | Five voters sign its digest | Voters take checkpoints at different entries, and a large one is a patch |
| As a feeder or a voter, it gives a cell a false view | Five voters sign each cell's changes, and each whole view | Signatures and checks in every commit, and a digest of each view that is kept up with its changes |
| It spreads a list of voters of its own | The chain of signed lists | A peer with an empty disk needs the whole chain. `seat::outlived` and `seat::abandoned` go back to earlier lists on purpose |
| It claims a recovery | The administrator's signature | As in the first row |
| It offers `recover` the best log, or a note of false deletions | Only entries with a quorum's signatures count | `recover` goes on from one log today, and from one peer's note. Each entry must carry its signatures, or that recovery is lost |

Any one of these ways gives the thief all, so no part is worth its risk alone. What exists is the means: `net::signatures` lets a peer's word be passed on and checked after that peer is gone, and [revocations](proofs-of-revocations.md) use it.

**The smallest whole design is another one:** the operator names the machines that are safe from theft, and the authority writes that into their certificates. Only those may vote, feed, claim or offer a log, which each receiver checks in the handshake that it already makes.
That needs no signed message. But it is a new setting, it takes 13 such machines and three in each cell, and a cluster of switches alone gains nothing. It also costs each recovery whose only log or living peers are on switches, unless the operator issues one a new certificate.

## Certificates

A peer reads its `tls` files every 5 s, and on SIGHUP. A signal alone would need a hook in every tool that renews certificates, and watching the files would miss a replaced link.
The two files are replaced one after the other, so a pair that does not fit is passed over. The peers' own certificates do not expire, and the authority still cannot be replaced.
