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
  the catalog's return after faults and stopped no thief. Closing it takes lists of voters that the previous voters sign, a claim that the administrator signs, and a signed feed.
- A commit does not prove that 14 members have its pieces.

## Certificates

A peer reads its `tls` files every 5 s, and on SIGHUP. A signal alone would need a hook in every tool that renews certificates, and watching the files would miss a replaced link.
The two files are replaced one after the other, so a pair that does not fit is passed over. The peers' own certificates do not expire, and the authority still cannot be replaced.
