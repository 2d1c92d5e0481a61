# The cost of a small append

## The problem

With [one batcher](one-batcher.md) in place of [the beat](small-appends.md), 28 peers took 12.4 cores where they had taken 6.5, and the rough p99 of an
acknowledgement was 520 ms where it had been 220.

Counts showed where the processor went. The calls between peers had grown 2.6 times, but the disk threads' time tenfold, and threads went to sleep 6.5 times as often.
Each writer kept its own time, so a member got 660 batches a second one by one, and woke, synced and answered for nearly each. The beat had shared more than messages.

The p99 had two causes, found by running each kind of fault alone at 360 appends a second: 160 ms with freezes, 498 with a slow disk, 726 with a slow link.

- **A member with a slow disk** answers pings at once. A piece waited up to 100 ms for the batch before it, up to 200 for the sync under way, and 200 for its own. A member was
  passed by only while it had owed a receipt for 400 ms, which was forgotten with the answer.
- **A writer on a slow link** needs three slow round trips in a row: the client's, the pieces' and the commit's. With the batcher's 100 ms that is 700, as measured; it was not traced further. Its replies keep coming, so clients do not find it silent.

## What was built

**A timetable** (`flow::Timetable`). A busy sender's batches leave at the multiples of a period on the wall clock: 40 ms for pieces, 4 for a member's syncs, 10 for the leader's entries. Proposals need none.
A sender is busy for ten periods after a batch of three items or more, and an item that comes while a batch is in flight waits too. So a client that sends one append after another never waits, where the gap
held each for up to 20 ms. The periods are chosen from the table below, which is of one machine.

**Lags** (`peer::append::deliver::lags`). A member lags if its receipts take over 100 ms, and four times as long as the fifth slowest member's. After two such receipts a writer remembers it for 4 s.

A delivery also has one channel for its receipts, and a batch one watch on its member. Each piece had a channel, a boxed future and a timer. That was not measured by itself.

## Measurements

28 peers on a machine of 32 cores that ran nothing else, 2 million rows loaded, 120,000 rows a second in 3,500 appends, and 20,000 queries an hour. All answers were right. Calm runs of 18 s: the median of three, with the range, or else one run.
Calls and sleeps are for each append.

```sh
shardcount bench --rows 2M --small-rows 10k --duration 18
```

| | cores | of them disk threads | acknowledged, median | p99 | calls | sleeps |
| --- | --- | --- | --- | --- | --- | --- |
| the beat of 100 ms (4a65fbf) | 3.8 (3.8 to 3.8) | 0.25 | 99 ms | 145 ms | 2.7 | 4.1 |
| a gap of 20 ms (5bd3c78) | 9.7 (9.1 to 9.9) | 2.6 | 25 | 55 | 7.0 | 26 |
| **a timetable of 40 ms** | **5.3** (5.1 to 5.5) | 0.6 | **39** | 65 | 4.2 | 8.3 |
| of 25 ms, and entries every 5 | 7.0 (7.0 to 7.0) | 0.9 | 25 | 46 | 6.6 | 12 |
| of 20 ms | 7.5 (7.3 to 7.6) | 1.1 | 22 | 46 | 7.6 | 14 |
| of 5 ms, entries every 2, and syncs at once | 14.4 | 3.4 | 17 | 48 | 17 | 36 |
| of 40 ms, and syncs at once | 6.2 | 1.0 | 39 | 63 | 4.5 | 11 |
| of 40 ms, with every peer's clock wrong | 7.8 | 1.8 | 39 | 68 | 4.7 | 19 |

The median query took 11 to 13 ms in all of them, so the bursts did not show there. The machine had cores to spare.

Rough, one run of 25 s for each kind, none of which hit the leader. Cores, and the acknowledgement's median and p99 in ms:

| | slow disk | slow link | freezes |
| --- | --- | --- | --- |
| the beat | 3.8; 99, 273 | 4.2; 99, 838 | 3.5; 99, 177 |
| the gap | 10.1; 34, 566 | 9.9; 32, 590 | 9.3; 32, 96 |
| **the timetable and lags** | 5.4; 40, 152 | 5.7; 40, 213 | 5.2; 40, 109 |

## What is left

**Neither the beat's 3.8 cores nor the baseline's 15 ms.** Each of 28 writers calls 14 members in each period, so a shorter wait costs calls in proportion: 17 ms took 14 cores. We took the cheap end, since the processor is the queries' too, and
only a busy writer waits. A real cell's writers make under one append a second each. The rest of the profile is flat: sending on TCP is a tenth, and no function of ours has over 2% by itself.

The leader still writes two or three entries for each period of pieces, where one would do.

A writer on a slow link still needs its three round trips. If over 1% of appends stay with it, the p99 is 600 ms or more.

## Not built

- **One writer for each home,** to which the others forward. A few writers could send every 5 ms for fewer calls than these. But a second peer would see complete records, and every append would need it.
- **Forwarding or refusing at a writer that finds its own link slow.** Forwarding saves one round trip of three, and shows the records to another peer. A refusal counts against the 0.1%.

## Wrong guesses

That the smaller batches of pieces were the cause. With as many calls as the gap made, a timetable of 20 ms takes 2.2 cores fewer. And a period of 40 ms saves under half as much when the clocks disagree.
