# A revocation carries its own proof

## The problem

`recover` and a restore take the catalog back, and a revocation with it ([bug 3061](bugs/3061-revoked-tokens-come-back.md)). Peers remembered revocations and repeated them, but the leader could not tell a peer's memory from a thief's lie.
So it took any peer's word, and only for a while. In that time one stolen switch could revoke every token but one, and five members of a group. After it, a true revocation was lost.

Two things are wanted that seem to exclude each other: one peer that knows must be enough, and one peer's word must not.

## The options

They were argued, and only the chosen one was built.

| option | verdict |
| --- | --- |
| Five peers must say so when it is repeated | A `recover` follows the loss of five disks or more. With ten of 14 emptied, a revocation that survives today would be lost |
| The administrator signs the revocation | No released token has a public key, so the catalog's state and every view would change. The signer's own token may be from the lost end, which takes a chain |
| Each witness gives a MAC, and checks it later | No certificates to store, but the witnesses must still exist, and `recover` is for those that do not |
| **Five peers sign with their certificates' keys** | Chosen. The authority's certificate checks them whoever is gone. No command and no state changes |

## What was decided on the way

- **A peer signs only for what it has seen revoked.** To sign for any token that the latest view lacks needs no memory, and was the first plan. But a thief could then get proofs for made-up tokens, until they had pushed the true ones out of the bounded store.
- **So witnesses are called before a token is revoked.** A peer that gets a grant and its revocation in one piece of news has never seen the token.
- **The answer waits for most arbiters,** since a `recover` needs most of them too. The others fetch the proof from their neighbours, which also covers a proposer that dies, and revocations from before version 5.
- **A revoked signer no longer counts,** or five old thefts and one new one could forge a proof. Holders then gather fresh signatures.
- **A peer's revocation is bound to the incarnation,** and is still repeated only after a `recover`. A backup may need the fragments of peers that were revoked since.
- **Which administrator stays** when a backup has only revoked ones. At first it was the last in the order of fingerprints. Writing the test showed what that does: `root` was revoked again, a dismissed administrator stayed, and the operator was locked out. Now `root` stays, or else all do, until there is a new one.
  An independent tester then found that `recover` made no such exception, so nobody could run it meanwhile. It now spares the same tokens, unless a peer's later list lacks them: that peer knows the heir.

## A restore

The interface says that `dir` holds all that a peer stores, and that a restored cluster answers as the backup did, with later revocations undone. That rules out two safer defaults.

| option | verdict |
| --- | --- |
| Keep the proofs beside the directory too | It would make the old recipe safe, but stores something outside `dir` |
| Suspend the backup's tokens until an administrator confirms them | Every producer and dashboard would fail after every restore. Some administrator's token must work to confirm them, and that is the worst one to get back |
| **Keep `revocations/` when the directories are emptied** | Chosen. Each proof is a file, so the directory merges with the backup's. The first leader asks the voters, and revokes in the entry that ends the restore |

At first a peer that the restore had left out brought its proofs along too. The interface allows four such peers and still says that revocations are undone, so it now sets them aside with its catalog.

## Cost

A proof has five certificates and signatures, about 2.5 KB, on each peer's disk and in its memory. A peer keeps the latest 8,192.
`token revoke` takes three more rounds of calls and one sync at each arbiter. With 30 peers on two crowded cores, its median went from 0.06 to 0.31 s, in one run of 60 each. It can answer `no_quorum` though the token is revoked, if most arbiters fall silent just then.
