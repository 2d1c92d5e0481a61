# Knowing which pieces were committed

A [search](salvage.md) took every loose piece that ten peers had, since only the lost catalog knew which had committed. It then tried to rule out the others: by a hash that retries share, by eras of that hash,
by claims between cells, and by lists of pieces that writers had disowned. Each rule needed a living writer, or two attempts that looked alike. Testers found the cases that had neither:
[1219](bugs/1219-first-attempt-restored.md), [1582](bugs/1582-append-cut-short-by-the-alarm.md), [1654](bugs/1654-later-blackouts-after-the-alarm.md), and for purged rows [1583](bugs/1583-purged-rows-return-after-the-alarm.md).

All four want one fact: did this piece commit, and in which entry of which history? A *receipt* says that.

## The options

| | cost to an append | an acknowledged append without a receipt |
| --- | --- | --- |
| A. Five members sync a receipt before the client is answered | a round trip, five messages and five syncs | cannot be, with four bad disks |
| B. Members note what the feed tells them, and sync once a second | none on its path | the last second before a power cut, and the last tens of milliseconds before all peers are killed |
| **C. As B, and the writer notes its reply too** | one small write, without a sync | the last second before a power cut |

A was measured with a prototype that only sent and synced, on 14 peers of one machine, three times in turn. The median append went from 6.7–8.2 ms to 7.5–8.4 ms, with up to 9% more processor time. A real network adds a round trip.
A retry that the catalog answers would have to send receipts too, so each producer's record would have to name its group and append. The main job makes about 1,850 appends a second, and so would get 9,250 more messages a second, each waiting for a sync.

## Whether the cheap ones end the same cases

This was worked out before anything was built. In each bug a piece is taken that must not be. A leaves it because it has no receipt, and so do B and C.

| case | its receipts | A | B and C |
| --- | --- | --- | --- |
| a first attempt, whose retry had another hash (1219) | none | dropped | kept apart |
| an attempt whose writer was paused at the alarm (1582) | none | dropped | kept apart |
| an append that a later blackout cut short (1654) | none | dropped | kept apart |
| a purged append (1583) | of an entry that the catalog has | left | left |
| a lost append, acknowledged seconds before | of an entry that it lacks | given up | given up |
| a lost append, acknowledged as the power failed | A: five. Others: perhaps none | given up | kept apart |

So the given-up rows have only committed appends either way. The difference is the last line, and because of it a piece without a receipt may not be dropped. It goes to an entry of its own in the trash, with the cause `uncertain`.
That entry is reached only by its id, so that `UNDROP TABLE t AS lost` never gives such rows, and no timer purges it. Its price is that an operator has two tables to look at, and must purge one.

With B, a client that kills all peers just after its acknowledgement would find its append among the uncertain ones as a rule, since members look at the feed every 30 ms. The writer knows sooner, and a write without a sync outlasts a process. So C was built.
At first nobody waited for that write. On a crowded machine a test then killed the writer between its answer and the write, and the append came back as uncertain. The answer now waits for it, which is one hop to another thread.
If the write fails or takes 100 ms, five members are asked to write the receipt, and the first that has is enough ([bug 1746](bugs/1746-answer-without-a-receipt.md)). The cost was not measured.
That receipt may be the only one, so a search keeps no piece apart until every peer of the cluster has told its own ([bug 1745](bugs/1745-kept-apart-while-the-writer-was-off.md)).

## What a receipt says

It has the append, the snapshot, and an entry of the same history with its leader and process. A snapshot alone is enough after `recover`, which passes over the lost ones. Voters that forget use them again, so there it takes the leader.

- **Two copies in one entry.** All commands of a log entry share its snapshot. So a retry that met its first copy there was told just what the first was told, and its writer would have noted a receipt for pieces that never committed.
  From version 4 it gets `CommittedAlongside`. That writer now disowns its pieces too, which it never did.
- **Salvaged stripes** get receipts of the entry that salvaged them. So rows that were salvaged and purged are left alone at the next alarm.
- **Uncertain stripes** get receipts that say so. Otherwise a second loss, which gives up the first search's report, would find a sealed stripe and call it committed. One more receipt stands for the whole stripe, and stays as long as that does ([bug 1747](bugs/1747-sealed-uncertain-rows-given-up.md)).
- **No receipt says that a piece is doomed.** That would keep old failures out of the uncertain rows. But a member may learn it in a history that has forgotten the commit, and one such receipt would then delete an acknowledged append.

## Where they are kept

In the log they would share its syncs. But a segment goes when its pieces have died, and a piece may lie in an earlier segment than its receipt, or be copied to a later one. So they have files of their own, synced once a second while there are new ones.
Every 90 s a peer merges the older files, and keeps the receipts whose pieces a restart would find in its log. A receipt takes about 12 bytes, and the log's list of its appends 8 bytes of memory.

## Version 3

Its pieces have no receipts, and for them the lack of one says nothing. Each peer notes the snapshot at which it first saw version 4 finalized. A piece that was born before the earliest of those is given up as it was before.
If it only looks like a retry of a committed append it is now kept apart, where it was dropped: version 2 gave the same hash to an append after `forget-producers` ([bug 1608](bugs/1608-forgotten-under-version-2.md)).

So the hashes, eras, claims and lists of disowned pieces cannot go while a cluster may run at version 3. After that they only keep the uncertain rows few. No committed append waits for another cell's claims any more.
A hash rules out a committed append only after the alarm, when the retry in the kept history was committed too.

## What the simulation shows

A search that calls the pieces without a receipt given up breaks `receipted` in seed 76. One that drops them breaks `salvaged` in seeds 41 and 46 of `--deletions`, so an acknowledged append does end among the uncertain rows there.
A store that never syncs its receipts passed the four seeds that were tried, probably because a simulated power cut keeps some unsynced bytes and one receipt is enough. That bug is not planted. The store's own test covers the sync.

## What is left

- If all members stop before they hear of a commit, its only receipt is the writer's. The append is uncertain if that peer then loses its disk or is removed, since no disk can tell.
  So it is if the writer joined in the lost end and starts after the search, which cannot wait for a peer that it does not know. Only a round trip for each append, as in A, would end these.
- An append that was committed in a forgotten history, and again after the blackout, is in its table and among the given-up rows, if the retry went to another cell or came after the alarm. After `recover` that holds for every retry.
  An independent tester judged that this is no wrong answer. There were two commits, each table has its own once, and the manual says so.
