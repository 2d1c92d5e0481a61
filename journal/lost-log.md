# Going on after the end of the log is lost

`recover` promises the rows up to the snapshot that it keeps, and all that are acknowledged afterwards. It broke that. With
42 peers under load, 4 voters were killed, 5 s later the other 5, whose catalog files were deleted. After `recover`, a
stripe was unreadable in 3 runs of 6, though no fragment had been deleted.

## The cause

The first guess was that stripes had grown and been sealed in the lost end, and were then extended again. Reading the
header of every sealed file, before and after, showed something else. No stripe of the kept state had been sealed in the lost end.
The unreadable one was afterwards sealed on exactly 3 of its 14 members, and the other 11 could not seal it under the catalog's name.

`recover` replayed the whole of the best log, with the entries at its end that were never committed. The voters that lived on
overwrote those, and committed the same appends again at other snapshots. A stripe's digest covers its appends' snapshots.
So the members that stayed up had joined the pieces under another digest, and only restarted ones could follow the recovered catalog.

| option | |
| --- | --- |
| keep the uncertain entries if their members vouch for them | saves the last few appends, but needs a protocol, and entries that are not appends have nobody to vouch for them |
| go on from the newest view that a peer has | loses least, but views are in memory only, so a blackout needs another way too, and cells would disagree |
| **keep only what is known to be committed** | a voter notes its commit index in its log, without a sync. It loses what was committed in the last moment, or after a power cut what had not been written back. The snapshot that is printed is exact |

At first only the chosen log's own note was read. A follower's log is as long as the leader's, but it hears of a commit later, so in 3 of 20
runs on a busy machine `recover` gave up an append that the surviving leader had noted. The notes of all who answer now count, and so do their marks ([bug 198](bugs/198-recover-drops-the-last-append.md)).

## The siblings

The first guess was a bug too. Peers act on every committed entry, so each kind of entry leaves something behind:

| the lost end had | what went wrong | now |
| --- | --- | --- |
| appends to an open stripe | new appends took the same places | every stripe is closed |
| sealed such a stripe | its files have digests only for the longer stripe, so it could not be repaired | queries name the kept prefix; repair rebuilds the shortest version that a member has sealed |
| moved a stripe | the old members had deleted their fragments, and the new ones then deleted theirs | a fragment is deleted only after the slot's member says that it holds it, and is sent to one that does not |
| given a peer a slot | the catalog forgot that, and could give the peer a second slot, whose fragment replaced the first | the peer reports what is on its disk before it does anything else about that stripe. Only refusing the second slot would stall the move, and would end when the first is deleted |
| given a peer a slot that is not on its disk: still arriving, moved on again, or rotten | there was nothing to report | it also reports what its view said before the recovery. After a restart it has neither. A note on its disk would not help once that is emptied, and the only other record was in the lost entries |
| closed a group, or abandoned a move | members had dropped pieces or arrivals that could count again | floors rise, and reports from before are void |
| admitted labels | an append or a query under way would use numbers that go to other strings | both fail |
| built a rollup | its proposal could arrive late, and count lost rows | it is refused |
| given out snapshots | asking at one gave another answer than before | `unknown_snapshot` |

The rows of the lost end were deleted at first. [salvage.md](salvage.md) says how they are kept now, and when the uncertain entries are kept after all.

The simulation loses the end of the log in one run of six, with drains and blackouts, and holds the rest of the history to every promise.
