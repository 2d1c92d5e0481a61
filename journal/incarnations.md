# A restore begins an incarnation

Copies that are put back look like a blackout ([restores](restores.md)). So a peer that was left out is one with a better log, and numbers can only leap by the clock. Five checks in `consensus::seat` narrowed
[334](bugs/334-later-voters-after-a-restore.md) and [1400](bugs/1400-late-voter-of-an-undone-recovery.md), and ended neither. [1592](bugs/1592-numbers-of-an-undone-recovery.md) and [1300](bugs/1300-trial-restore-ends-the-cluster.md) had arguments that nothing could.
All four lack the same fact, which only the operator has.

A trial on the unchanged program showed what a fence is worth. With different digests of the founding token standing in for it, 1400's paused peer cost 50 of 60 rows in three runs of three without the fence, and none in three with it.

## What we do

- `shardcount restore --after N` writes N into the directory (`peer::incarnation`). It reads the log only to check N.
- N ends each hello, and unequal ones refuse each other (`net::incarnation`).
- No leader decides anything until the numbers' offset is above N (`catalog::steward::leap`).
- A peer that was left out sets `catalog/`, `recovery/` and its list of revoked peers aside, and joins as one that has lost them. It keeps its fragments, which are named by their contents.

The checks in `consensus::seat` stay, for copies that are put back with no command.

## Whom a peer follows

The first design had a peer follow any five with a higher N. That was dropped on paper, for three reasons.

| case | what five hellos would do | the rule |
| --- | --- | --- |
| A trial's copies know the real addresses, and call them | The real cluster sets all its logs aside | Only peers count that this one has dialled. A refused caller's address is never learned. And a peer whose own catalog answers follows nobody |
| The script ran for five peers, and died | The other nine set their logs aside, and the catalog is lost | Only peers count whose incarnation has served. One that has had the command follows nobody until it has served |
| An old trial is started after a real restore | Its peers follow, and take the real peers' places | Peers do not count that know the caller's id at another address |

A peer on an empty disk may have one living seed, or be found only by callers. It has no log to lose, so it takes one word, after 5 s in which nobody of its own incarnation has told it of a cluster.
It takes no caller's word for an incarnation in which a seed has called from another address. That was not enough ([3006](bugs/3006-a-trial-takes-in-a-real-peer.md)), so the caller must also know the peer's seeds at their addresses.

Following is a restart of the process. Changing sides in place would race with a list of voters that is on its way.

## Older programs

Version 3 skips what it does not know at the end of a hello. It would take a trial's call, close its connections to the real peer and learn the trial's address, at every dial.

| option | why not |
| --- | --- |
| Only a longer hello | That |
| Mix N into the digest of the founding token | Version 2 has none, and version 3 would blame the token |
| Claim a floor of 4 | Five such hellos end a version 3 peer that is starting |

So a restored peer's hello has another version byte, which every release refuses before it reads on. The hello of a cluster that was never restored is unchanged. `restore` also marks version 4 as active on the disk, so that an older binary refuses to start there.

## The leap

An ordinary leap takes effect at its own entry. Copies of running peers have no leap between them and the abandoned history, so the places of the new leader's empty entry and of the joins would keep numbers that it gave to appends.
`LeapPast` renumbers from the end of the copies. An ordinary leap must not: a voter may come in without a leader while one is serving, and leap days later.

The leap is the first entry after the leader's empty one, as a migration is, and does not wait for the arbiters. At first it came after the joins. But if too few peers were started, and then all again, the next leader took those joins for
part of the copies, and their numbers answered a second time ([1785](bugs/1785-numbers-given-twice-after-a-restore.md)). So a peer counts the incarnation as having served only after a read, which the arbiters confirm.

`LeapPast` finalizes version 4, since the command has shut older programs out already. An ordinary `Leap` at floor 3 left the first few places their old numbers.
The offset is that of a clock which is late enough, so N must be a number that a clock could show, up to 3·10^14.

## Which log the copies are

A directory that had the command and no copy may hold a later log. Until a peer has seen the restored catalog work, it takes the fifth best log of a survey for the best (`consensus::seat::restored`, [1780](bugs/1780-restore-on-a-later-directory.md)). Since version 5 the logs tell that themselves: see [the present history](present-history.md).

## Which N is too low

The log's end will not do as a bound. Joins, ticks and a leap are entries that no client has seen, so an honest N can be far below it. The bound is the last append. An N that is too low only for the abandoned history cannot be seen, and the clock then does what it did before.
Two restores with the same N are one incarnation. The second N is then below snapshots that were given out, which the manual forbids. No fence can help: a copy that has just had the command, and meets peers that serve under its N, is bit for bit a
peer that starts late. But the second restore takes no log from up to four peers that the first left behind, and its offset has a random part, so it repeats no number. A trial with the real cluster's N is guarded only as plain copies are.

## How it was checked

`simulate --restores` passed its first 40 seeds. With the fence planted out, 10 of 12 failed, and without the leap all 12. A peer that follows and keeps its catalog failed none of 12, since it then meets a cluster that works, and the older checks are enough for that. So only a unit test and `test_four_forgotten_peers_join_by_themselves` guard that step.
A trial ran beside a cluster of version 3, which failed none of 100 appends and queries meanwhile.
