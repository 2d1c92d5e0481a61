# Knowing which pieces were committed

A [search](salvage.md) took every loose piece that ten peers had, since only the lost catalog knew which had committed. It then tried to rule out the others: by a hash that retries share, by eras of that hash,
by claims between cells, and by lists of pieces that writers had disowned. Each rule needed a living writer, or two attempts that looked alike. Testers found the cases that had neither:
[1219](bugs/1219-first-attempt-restored.md), [1582](bugs/1582-append-cut-short-by-the-alarm.md), [1654](bugs/1654-later-blackouts-after-the-alarm.md), and for purged rows [1583](bugs/1583-purged-rows-return-after-the-alarm.md).

All four want one fact: did this piece commit, and in which entry of which history? A *receipt* says that.

## The options

| | cost to an append | an acknowledged append without a receipt |
| --- | --- | --- |
| **A. Five members sync a receipt before the client is answered** | a round trip, five messages and five syncs | cannot be, with four bad disks |
| B. Members note what the feed tells them, and sync once a second | none on its path | the last second before a power cut, and the last tens of milliseconds before all peers are killed |
| C. As B, and the writer notes its reply too | one small write, without a sync | the last second before a power cut |

C was built first, and A has replaced it. A was first measured with a prototype that only sent and synced, on 14 peers of one machine, three times in turn. The median append went from 6.7–8.2 ms to 7.5–8.4 ms, with up to 9% more processor time. A real network adds a round trip.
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

## Why C was not enough

With B, a client that kills all peers just after its acknowledgement would find its append among the uncertain ones as a rule. So C was built. It then needed a fallback for a slow writer ([bug 1746](bugs/1746-answer-without-a-receipt.md)),
and a search that waited for every peer of the cluster ([bug 1745](bugs/1745-kept-apart-while-the-writer-was-off.md)).

The wrong guess was that a missing receipt could only make rows uncertain. That holds if something else opens a search. If all voters forget the commit, nothing does, and the pieces were deleted ([bug 1020](bugs/1020-commits-that-five-voters-forgot.md)).
[Sorting them after every blackout](sorting.md) failed too. A has replaced the writer's receipt, its fallback and that wait. B stays: only a receipt from the feed names the very entry, by which purged rows are left alone.

## How A works

The code is `peer::append::deliver::confirm`. The catalog's answer is a `Committed`, and only `acknowledge` makes an `Ack` of it, so appends, `INSERT`, `CREATE TABLE AS` and their retries all pass there.

- **Five are asked,** the same five by all writers. One more is asked for each failure, and four more if they are late, so four frozen members cost one wait. Asking nine at once was not built: it makes four more syncs, and a call that is left in flight holds back the writer's next pieces.
- **Without five** the client gets `no_quorum`, which is not final.
- **A retry** gets `CommittedBefore`, with the group and append from its producer's record. From another cell it has a peer of the group's cell ask the members. If the group is gone, any five of the cell do.
- **After a blackout** a member keeps its loose pieces while any of their group is down. That one may have the last receipt ([bug 2101](bugs/2101-pieces-dropped-while-the-last-receipt-was-off.md)).
- **A receipt that comes after a blackout** is refused by a member whose view has lost the commit, since that member may have dropped its piece.
- **A forgotten table** needs nothing more, since the receipt raises the alarm whatever the pieces look like. **Sealed pieces** are not kept as loose ones are, so a member syncs its own receipts before it seals.

## What A costs

28 peers on four cores of a machine that compilers kept full, at a load of 80 to 115. Appends had 65 rows with uneven keys, and the table's count and sum were checked after each run.
Old and new ran in turn, three times each, for 3 to 6 s. Each cell has the median and the range. Syncs are those of all peers, the voters' included. **Only the counts repeat well.** The times are largely the machine's, and a p99 rests on 50 to 1,600 appends.

| for each append | | acknowledged, median in ms | p99 | CPU, ms | syncs |
| --- | --- | --- | --- | --- | --- |
| one client, one at a time | C | 38 (35 to 41) | 81 (76 to 87) | 69 (68 to 71) | 28.9 (28.8 to 29.2) |
| | **A** | 39 (32 to 60) | 97 (82 to 114) | 70 (66 to 82) | 34.0 (33.6 to 34.4) |
| 56 a second by post, from 28 writers | C | 97 (94 to 106) | 244 (219 to 264) | 27 (25 to 27) | 10.4 (10.2 to 10.5) |
| | **A, sent on at once** | 109 (108 to 114) | 278 (203 to 407) | 27 (26 to 30) | 13.0 (11.7 to 14.3) |
| the same, earlier and under less load | C | 62 (58 to 83) | 121 (120 to 195) | 27 (24 to 32) | 12.4 (11.6 to 13.6) |
| | A, with the next round | 129 (127 to 166) | 273 (264 to 338) | 28 (28 to 29) | 11.5 (10.5 to 12.3) |
| 400 a second from four writers | C | 251 (223 to 258) | 533 (405 to 560) | 6.5 (6.4 to 6.5) | 2.8 (2.6 to 3.0) |
| | **A, with the next batch** | 292 (190 to 306) | 484 (399 to 514) | 6.8 (6.5 to 6.9) | 2.8 (2.8 to 2.9) |
| | A, sent at once | 315 (221 to 330) | 536 (348 to 663) | 6.8 (6.4 to 7.2) | 3.1 (3.1 to 3.2) |

The first version had the postman's receipts wait for its next round of pieces. That cost no sync, but doubled the wait, and the target for the p99 is 250 ms. They now leave at once, in batches of their own, for about three more syncs for each append.
Three more runs of that code, made for the last row, had 14.1 to 14.6 syncs and 30 to 32 ms of CPU.

A busy writer's receipts go with its next batch, which by computation adds up to 40 ms. The four cores were overloaded in those runs, so they cannot show it. Bulk loads and real networks were not measured.

## What a receipt says

It has the append, the snapshot, and an entry of the same history with its leader and process. A snapshot alone is enough after `recover`, which passes over the lost ones. Voters that forget use them again, so there it takes the leader.

- **Two copies in one entry.** All commands of a log entry share its snapshot. So a retry that met its first copy there was told just what the first was told, and its writer would have noted a receipt for pieces that never committed.
  From version 4 it gets `CommittedBefore`, which names the first. That writer now disowns its pieces too, which it never did.
- **Salvaged stripes** get receipts of the entry that salvaged them. So rows that were salvaged and purged are left alone at the next alarm.
- **Uncertain stripes** get receipts that say so. Otherwise a second loss, which gives up the first search's report, would find a sealed stripe and call it committed. One more receipt stands for the whole stripe, and stays as long as that does ([bug 1747](bugs/1747-sealed-uncertain-rows-given-up.md)).
- **No receipt says that a piece is doomed.** That would keep old failures out of the uncertain rows. But a member may learn it in a history that has forgotten the commit, and one such receipt would then delete an acknowledged append.

## Where they are kept

Those that a client waits for go into the log, and share its syncs. But a segment goes when its pieces have died, and a piece may lie in an earlier segment than its receipt, or be copied to a later one. So all receipts also have files of their own, synced once a second while there are new ones, and before a segment with receipts is deleted.
Every 90 s a peer merges the older files, and keeps the receipts whose pieces a restart would find in its log. A receipt takes about 12 bytes, and the log's list of its appends 8 bytes of memory.

## Version 3

Its pieces have no receipts, and for them the lack of one says nothing. Each peer notes the snapshot at which it first saw version 4 finalized. A piece that was born before the earliest of those is given up as it was before.
If it only looks like a retry of a committed append it is now kept apart, where it was dropped: version 2 gave the same hash to an append after `forget-producers` ([bug 1608](bugs/1608-forgotten-under-version-2.md)).

So the hashes, eras, claims and lists of disowned pieces cannot go while a cluster may run at version 3. After that they only keep the uncertain rows few. No committed append waits for another cell's claims any more.
A hash rules out a committed append only after the alarm, when the retry in the kept history was committed too.

## What the simulation shows

`receipted` demands that no acknowledged append is only among the uncertain rows, where it used to excuse the last 2.5 s. With `--deletions`, seeds 48, 108 and 168 have all voters forget an append, a new table and a sealed tail as the power fails.
A member that answers before the sync is caught by the first two.

## What is left

- Only an acknowledgement waits for receipts. A query may show an append sooner, and so may `stale_sequence`, a producer's fence, or a second `CREATE TABLE AS` that finds the name taken. If the writer dies just then, there are only the feed's receipts.
- A retry of an append from before version 4 sends none, since its producer's record names no attempt.
- A writer sends receipts once it has heard of `finalize`. The command's reply names the peers that have not.
- An append that was committed in a forgotten history, and again after the blackout, is in its table and among the given-up rows, if the retry went to another cell or came after the alarm. After `recover` that holds for every retry.
  An independent tester judged that this is no wrong answer. There were two commits, each table has its own once, and the manual says so.
