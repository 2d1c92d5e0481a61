# 3284. A spool's key was lost with the peers that kept it

**Fixed.** Two independent testers found three ways. Ten old peers were removed one by one. A zone that could be lost had all five keepers. And a check during a cut replaced five silent keepers by the one neighbour in reach.

**Cause.** Keepers were five of the first ten peers by id. They were counted every ten minutes, and too few meant a new key, which did nothing for the files that were written.

**Fix.** A listener's peer watches the catalog for keepers that leave or change their zone (`peer::Keepers`). It then gives the *same* key further keepers, and a file is opened through the latest ones.
The zones take turns, a leaving peer is no keeper, and a silent one stays while there are under ten. A key is replaced only if none of its keepers answers after a restart, and the new one has five, or more than the old may still have.
A tester of the fix found that this forgot the old key's further keepers. So a key that is replaced while there are files is kept as `spool-key-` and its public half's first digits.

**Cost.** Up to ten peers can give the key back, where five could. The running peer has the private half in memory, beside the key of its own files.

**While the peer is down** it can find no keepers, and a spool was lost if all of them were removed meanwhile. These were weighed by reasoning.

| option | |
| --- | --- |
| The catalog lists each peer's keepers, and `remove` waits | It needs a new command, and a dead peer with an empty spool would hold up other removals |
| Every peer of the cell is a keeper | Any second stolen disk would open the spool |
| **A keeper that leaves hands its masks on** | Chosen |

A keeper stores nothing, so it cannot know an escrow's salt. Now the owner applies the salt, and a keeper has one mask for each owner. Before a drain ends, the peer gives those of its cell's absent peers to five *heirs* (`peer::escrow::heirs`).
A peer that lacks its keepers asks its cell for them. A peer without listeners also looks after its key while it has files.

That costs a file of 40 bytes for each pair of a peer that left and one that was away, until the latter leaves too. A keeper that is dead hands nothing on, so five dead keepers still lose the key, as five lost disks lose anything.

**Tests.** `tests/listeners/test_spool_outlasts_changes.py`. The replaced key has no test in the suite. Its set-up pauses five keepers, which in two runs of three were voters, and the peer then never starts far enough to replace it.
