# Queries past capacity

## The problem

The first rough run at full load on 16 cores (7f80785) never recovered from a burst. For 40 s waits were a few seconds, and then
the median was a minute, a peer held 992 MiB, and three queries failed. Nothing limited how many tasks ran. They all finished
late together, and clients that heard nothing sent each query four or five times.

All figures here are single runs on a machine whose other half was compiling. Read only large differences.

## Turns at the lead (08264e3)

| where to limit | why not, or what it costs |
| --- | --- |
| queries at each root | there are as many roots as peers, and each sees too few queries to know of a burst |
| tasks at each relay | the same |
| tasks at each lead, oldest query first | a three-minute query would stop all others |
| tasks at each lead, fewest turns first, among the first four queries | chosen |

Every large query passes through most leads of a cell, so a lead's line *is* the cell's load, and no message is needed. Small
tasks, which is all that a dashboard has, skip the line. A task that has its turn waits for no other turn, so there is no
deadlock. With 32 queries in line a lead refuses the next, and the client is told `overloaded`.

| rough, 28 peers, 100 million rows, 16 cores | p50 | p99 | failed | appends refused | largest peer |
| --- | --- | --- | --- | --- | --- |
| before, 70 s | 3.4 s | 139 s | 3 | 20% | 992 MiB |
| turns, 60 s | 102 ms | 1.8 s | 0 | 0 | 334 MiB |

The second build also had cheaper scans, and decoded rebuilt slices ahead of other work, so the turns alone are not measured.

## Fewer threads, not lower priorities

In a burst of heavy queries, dashboards and acknowledgements still took a second, though their threads outrank the scans. 28
peers of four threads are seven runnable threads a core, and a dashboard query is about ten wake-ups in a row. The same 50 s of
rough load, in ms:

| | p99, all | dashboard | heavy | acknowledgements |
| --- | --- | --- | --- | --- |
| 4 threads a peer (two runs of 60 s) | 1,757, 2,158 | 1,053, 1,136 | 3,169, 2,657 | 604, 917 |
| 2 threads | 1,146 | 477 | 1,417 | 434 |
| 1 thread | 1,551 | 375 | 1,922 | 345 |
| 4 threads, scans under `SCHED_IDLE` | 2,300 | 1,231 | 2,597 | 256 |
| 4 threads, scans at nice 19 and short slices for the rest | 2,151 | 464 | 2,807 | 361 |

`SCHED_IDLE` was expected to win outright, as a waking thread then never waits for a scan. It helped only acknowledgements.
Both scheduler variants were tried by preloading a library, and never entered the tree. `dev` now gives its peers about two
threads a core in all.

## A door at the root (00a9585, removed in 98c5b46)

Turns do nothing when the tasks are small and the I/O threads are what is full. 56 peers on two cores were offered 50
two-phase queries a second. One at a time, a week-long one takes 150 ms there.

| | offered | answered | in | a second | largest peer |
| --- | --- | --- | --- | --- | --- |
| no door | 1,000 | 161 | 151 s | 1.1 | 138 MiB |
| door | 600 | 360 | 135 s | 2.7 | 53 MiB |

Slow pings all round are a sign that every root sees alike, and appends already use it. A root lets in eight queries when its
patience with pings reaches 100 ms, and one at 400 ms. Others wait 3 s and are refused.

That was not good enough. One query at each of 56 roots is still 56 at once, and with 9,000 roots the door does nothing at all.

## One usher for the cluster (98c5b46)

We flooded 28 peers for 30 s, beside the usual queries and 9,000 producers. With the door, the flood took the I/O threads from the appends.
Heavy queries were worse off still: each was refused by *some* lead in *some* round, up to 16 s after it began, and its work was thrown away.

Every query takes nearly every peer, so the useful number at once is the same for 28 peers as for 9,000. It has to be counted in one place.

| who counts | |
| --- | --- |
| each root | sees too few queries, as above |
| each lead | sees them all, but 28 leads decide differently, and late |
| each root, by the rate that it sees as a member | needs no message, but thousands of controllers must agree, and a peer without a slot sees nothing. Not built |
| one voter, asked before the first round | chosen. It costs a round trip, on a connection that the snapshot needs anyway |

20 million rows on a slow machine of 8 cores, single runs. "Back to normal" is from the flood's end until 5 s in which the usual queries all took under a second.

| | door | usher | door | usher |
| --- | --- | --- | --- | --- |
| queries offered a second | 300 | 300 | 30 | 30 |
| rows appended a second | 2,000 | 2,000 | 120,000 | 120,000 |
| attempts to append refused | 41% | 0 | 0.7% | 0 |
| acknowledgement p99 | 30 s | 0.47 s | 4.4 s | 2.5 s |
| dashboard, adhoc and heavy queries answered a second | 77, 13, 1.6 | 46, 4.0, 2.5 | 18, 2.5, 0.2 | 16, 1.4, 1.0 |
| their median waits, in s | 3.7, 4.0, 4.3 | 0.4, 1.2, 1.9 | 0.5, 0.7, 9.5 | 0.2, 2.0, 3.3 |
| the latest refusal | 16 s | 0.6 s | 13 s | 0.6 s |
| back to normal | 10 s | at once | 10 s | at once |
| rows rebuilt, with nobody out | 1.1% | 0.2% | 1.2% | 1.2% |
| largest peer | 186 MiB | 129 MiB | 200 MiB | 167 MiB |

**The usher answers fewer queries.** The door's came out of the appends' share, and were the cheap ones, which slipped past the line. An earlier run of the
door at 300 answered 52, 9.4 and 1.0. A client that asks again until it gets in may still wait for as long as the flood lasts.

Our first usher let every query wait 3 s. On a faster machine, just past capacity, that was worse than the door: heavy queries took 3.3 s at the
median against 2.0, nearly all of it in line. A line that stands is now cut to 250 ms, and only a burst may wait long.

**The lanes narrowed at first,** from 16 places to 3 as the usher's pings slowed, and the table is of that version. On 28 small machines pings are always
slow, and a query mostly waits, so three places were a bottleneck of their own. Twelve, fixed (026797d), gave a p99 of 14.0 and 29.5 s against 13.6 and 56.8, and lower medians. The rows grew from run to run, which
favours it. Under the flood it still had no append refused. It is also simpler.

**Places leaked.** A root told the usher when its query had ended, and an independent check lost that word twice over: by freezing the usher for 2.5 s, and by restarting a
root. Every scan was then refused for a minute. A place is now a call that stays open (74224b7), which the transport already ends in every such case.

We expected hedges on false suspicions to be much of the waste, since up to half of the heavy queries rebuild *something*. They rebuild about a hundredth of the rows,
and decoding was 0.5% of a profile. So stalls still have no budget.

## A burst, and the highest rate

28 peers and 20 million rows on 8 cores, 6,000 rows a second from 9,000 producers, calm (db61058). Beside the usual load, 400 heavy
queries were sent at once. 366 were refused within 0.9 s, and 34 were answered within 2.8 s. The usual queries' median was 229 ms for the
next 2 s, and 18 ms after that. Acknowledgements took 811 ms at worst, and none was refused.

The p99 in ms of 50 s of the mix, on two such machines. No query failed, and acknowledgements kept a p99 under 250 ms:

| queries an hour | 20,000 | 50,000 | 100,000 | 150,000 |
| --- | --- | --- | --- | --- |
| one machine | 115 | 123 | 188 | 146 |
| the other | 98 | 117 | 1,290 | 337 |

So 50,000 an hour costs almost nothing there, and at 100,000 a chance run of heavy queries can cost seconds. It was not tried at full size.

## A cliff after five minutes

Every run above lasted about three minutes or less. The first calm one of full length (055cb62) was steady for 280 s, and then
collapsed within 20 s: 88 of 2,000 queries failed. Under rough load 582bb55 finished none of three runs.

The first guess was that directories had outgrown their cache, and 223c059 made the caches larger. That was wrong. Sampling CPU and
memory every 5 s showed the collapse begin just as the median peer reached 256 MiB, the point at which a watch on memory had the
allocator give back every freed page at once. In a profile taken then, `madvise` and page faults were 35% of the machine. Slower
peers have more work in hand, and so more memory, so the watch never let go. It is gone (39e7bf3);
[memory.md](memory.md) has what replaced it. **A guard that costs CPU when it trips must be tried where it trips.** This
one had been measured only on short runs, which never reached it.

## Why I/O threads fall silent in a burst

In a burst of heavy queries healthy peers are suspected, which hedges more work onto a full machine. We suspected priority inversion: an I/O thread waiting
for an allocator's lock that a niced scan holds. So a sampler watched all 28 for a minute (8 cores, 25 million rows, 40,000 queries an hour, freezes). In 287 absences
of over 50 ms they spent 75% of the time runnable, 16% running and 9% blocked. So it is a plain lack of CPU. Of the blocked part over a third was the allocator, and nearly a
third `accept`, which sleeps when the table of files doubles. Peers now widen that table at their start.

Nicer scans did not help. The p99 in ms of 80 s, on two machines whose speed drifted by more than most of these differences:

| niceness of urgent work, and of scans | |
| --- | --- |
| **3 and 10** | 305, 456 |
| 8 and 19 | 355, 412 |
| 8 and 19, and slices of 0.3 ms for the I/O thread | 678, 1,246 |
| 3 and `SCHED_IDLE`, with those slices | 418, 386 |

## A longer tail when CPU is short

Three pairs of runs, made in turn, had later code with a far worse rough p99 than 5e41171. We suspected the usher, the gate, and the patience that was added for crowded fleets. So we ran
two builds at the same time on 8 cores each, with one seed, and traced every round, task and hedge. **The suspects were innocent, and the difference did not recur:** the new code's p99 was worse
in two pairs and better in one. The same build differed twofold between cores that halted when idle and cores that were kept awake.

| suspect | |
| --- | --- |
| the usher | it took under 60 ms in the slow rounds that we read |
| all the newer rules off, and merging at 16 MiB | p99 3,136 and 857 ms, against 2,647 and 795 with them |
| patience by a peer's own timers | it helps here too: 4 large hedges of healthy peers with it, and 38 without |
| slow disks noticed later | true, by 80 ms: [slow-peers.md](slow-peers.md) |

The traces did show two defects, which both builds had.

**One straggler took the beat from half the cluster.** Appends avoid a straggler by going to a group that exists, often the other home. The 13 healthy members of its group were then given no
pieces, and a peer kept the [beat](small-appends.md) only by what it was given. So they sent every append alone. It did not always happen, we think because a detour may be left from earlier.
For a while we took it for the regression, since our loaded copy for the old code was spared; freshly loaded, the old code had it too. Receipts now tell the member's beat (d9cc9ff). Counting the pieces that a peer sends would have been simpler, and would
hold up a lone client. With one slow link, for 15 s:

| | messages of pieces a second | TCP segments a second | peers' cores | query p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| before | 17,700 | 74,000 | 4.9 | 134 ms | 857 ms |
| after | 3,800 | 35,000 | 3.5 | 39 ms | 413 ms |

**Threads inherited each other's niceness.** In a burst, two peers held up eight queries for 2 s, and jobs of 3 ms took them 400. The scheduler's trace had threads at 6 and 9, where there should be only
3, 10 and 13. A worker that started a thread passed its niceness on, and the new one added its own, so a peer could scan at 13 or 19 for as long as it was kept busy. Only the caller starts threads now (a6d84ff). Together with
the two changes for slow disks, heavy queries' p90 was 948 and 1,071 ms, against 1,186 and 1,317. The table of niceness above was measured with this defect.

Tried by switches that never entered the tree, and dropped:

| | |
| --- | --- |
| scans at niceness 3 or 4, before that fix | heavy queries one at a time took about 6% less. Rough runs were better in three pairs and no better in one, with slower dashboards. We kept 10, for the pings' sake |
| two more turns at each lead, shared among 12 queries | p99 547 and 554 ms, against 598 and 671. That is less than the two sets of cores differed by |
| never treating a large task's step as urgent | worse in the one run |

What is left on such a machine is arithmetic: appends take half of it, and five or more week-long heavy queries at once need seconds of the rest.

## The benchmark's own queue

On a machine short of CPU, queries that their root answered in 300 ms were reported at over 4 s, with one attempt. `curl` got an
answer from the same peers in under 90 ms. The analysts shared threads and connections with 9,000 producers, and waited behind
them. They now have their own (b95ea84). Figures from before that overstate waits under overload.
