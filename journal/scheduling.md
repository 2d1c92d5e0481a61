# One queue, one estimate, and hedges only at the relay

**The problem.** A cell of 140 one-core peers with a real week of rows collapsed with no fault at all, while its machines were a quarter busy.
**The decision.** Each peer gets one message for a round and has one queue. Only the relay hedges. The policies are three small types without I/O, in `crates/flow`.

The runs that showed the collapse are of 4a65fbf: 11 of 300, 86 of 190 and 56 of 126 queries failed. Placement is in
[even-shares.md](even-shares.md), and what a hedge costs in [prefetching.md](prefetching.md). The figures for the final code are in
[results.md](results.md).

## What replaced what

| before | now |
| --- | --- |
| patience, hearsay, own delays, forgiveness, lag, hunger, stretch, a watcher task | `flow::Estimates`: one record for each peer, and a quantile of them |
| a lead and a relay that each hedged, on four conditions, with credit | `flow::Hedge`, at the relay. A lead moves on only when a call fails or has been silent for a second |
| the usher, its two lanes and its leases; turns; three queues of threads | `flow::Queue`, which also orders the permits for memory. A relay refuses by the delays in its pings' answers |
| a call for each task, about 1,200 in a week's scan | a batch for each lead, which merges its tasks' replies |

Two things made the estimate small. A ping that is *still unanswered* counts toward what is usual, so a peer whose own link or core is
slow finds nobody silent, at once. That had taken three mechanisms. And leads no longer judge anyone, so nobody needs hearsay for lack of peers to compare.

## Who hedges

| | |
| --- | --- |
| each lead, for its own steps | A lead knows two or three peers, and a budget of its own means nothing when all its calls go to the one that is slow. Not built |
| the relay tells running leads whom to avoid | No work is lost, but every lead needs state for every query. Not built |
| **the relay deals the same tasks out again** | A lead keeps its finished tasks by name, so only those under way are lost |

## The first version collapsed too

42 one-core machines at the cell's density (342 million rows), 20,000 queries an hour, calm, no appends, the old placement. Single runs; answers unchecked. Waits in ms.

| | dashboard p50, p99 | adhoc | heavy | refused |
| --- | --- | --- | --- | --- |
| batches, queue and hedges | 295, 6,620 | 1,698, failed | 10,012, failed | 12 of 300 |
| the same with hedges off | 60, 159 | 87, 352 | 281, 1,164 | 0 of 200 |
| hedges on, and a stand-in fetches 2 batches of 65,000 symbols at a time, not 6 of 131,000 (with appends) | 65, 254 | 69, 721 | 309, 1,828 | 0 of 250 |

We had guessed that fewer and later hedges would be enough. They were not, because a *silent* peer is done without free of any budget, and a stand-in made itself look silent.
We did not trace the pings. But it had some 20 MB on its way to it at any time, on a link of about 100 MB a second, where a relay bears 70 to 120 ms; and bounding just that ended the collapse.
One machine's pause of 100 ms, of which virtual machines have many, was enough to start it.

## The whole cell

140 machines and 1.14 billion rows, with appends. Single runs of 200 to 800 queries, each with other queries, and answers unchecked. One burst of heavy queries moves a p99 twofold, so read only large differences.

| | dashboard p50, p99 | adhoc | heavy | refused |
| --- | --- | --- | --- | --- |
| calm, with a rollup that was far behind, so that its dashboards scanned | 179, 1,280 | 436, 4,628 | 2,317, 10,194 | 0 |
| the same, hedging only silent peers and small work | 171, 12,656 | 3,945, 15,155 | 6,310, 35,134 | 0 of 220 |
| calm, with the rollup mended | 170, 485 | 186, 1,089 | 480, 1,962 | 0 of 250 |
| the same with a timeout from the 96th percentile of pings, not the 80th, and twice the grace | 133, 358 | 188, 567 | 490, 2,785 | 0 of 250 |
| rough, nothing fetched ahead | 273, 1,480 | 456, 3,838 | 983, 5,969 | 0 of 350 |
| the same with that longer timeout and grace | 329, refused | 667, 5,046 | 2,370, 13,360 | 1 of 350 |

We blamed false hedges for the first row, and tuned them. The second row showed the mistake: it rebuilt 0.1% of its rows, and was worse. One peer had 610 MiB, and was probably the
builder of a rollup whose keys by minute lay in two families ([cheap-dashboards.md](cheap-dashboards.md)). We saw no such stall once that was mended. But it shows a weakness: a task keeps its permit while it waits for a busy peer.

The longer timeout won one pair and lost the other, so the constants stayed. Two faults did show in counts:

- **Queries were refused while two thirds of the cores were idle:** 14 of 350 in one rough run, and 16 of 800 in another. A relay refused when five peers had long queues, and three stragglers have up to 36 stand-ins. It now takes a third of the peers.
- **The last peers to be pinged were hedged in calm rounds.** A trace showed the eight with the highest numbers, 15 to 20 ms into a round. Their time ran from the round's start, and one core needs about that long to
  send to 140. It now runs from when the others have answered.

What was left then is below. [tail-of-a-cell.md](tail-of-a-cell.md) has since traced it, and changed the rules for hedges that this file describes.

- **A dashboard takes 143 ms at the median** in a calm cell with hedges off, and 25 to 67 ms alone. Its edges, 1% of its rows, still make tasks in every group, so it waits for the slowest of about 140 machines.
- **`top_networks` sets the heavy p99.** Its key and its measure are in different families, and a week of it moves 3.5 to 4 GB of group numbers. Its median was 2.8 s in the rough run.
  `tools/cell.py` shows a like tail on one machine: a heavy p99 of 8.5 s in a calm run of 200 queries, with the peers on 3.7 of their 21 cores.
- **A first rebuild takes seconds** ([prefetching.md](prefetching.md)).
- **Clients ask 60 to 80% of queries twice,** as a root is silent for 50 ms at some moment. With clients that bear a second, dashboards took 116 ms at the median against 156.

## The order of the queue

A query is due when it began plus a multiple of its cost, so all peers agree on the order without talking. With a multiple of 4, a burst of three heavy
queries was overdue after half a second and went before every newcomer: `one_switch`, which takes 70 ms, waited 1,083. It is now 12.

A cost that proves too low is raised fourfold, and not to what has been spent. Otherwise like queries take turns, and all end late.

## Memory

Without the usher, 16 large queries at once took a peer to 281 MiB, against a limit of 256 (`tests/test_memory.py`).

| | largest peer, MiB | answered at the first try, of 16 |
| --- | --- | --- |
| a lead cuts its reply to its share of the relay's memory | 258 | |
| and merging reserves its memory, and a page its replies' | 245 | 2 and 0 |
| the same without reserving for pages | 243 | 0 and 11 |
| **and six tasks at a time hold a permit, given in the queue's order** | 241 | 16 and 16 |

The last column has the test's two queries that use many roots. Reserving alone kept the limit by refusing nearly everything: each query got part of the memory, and none enough.

## Small work waits for nobody

A dashboard's edges and newest rows need holders. To have every call go to 14 and need any 10, each family's step would go to its ten holders and to all four parity slots, which each
decode ten replies: 66 calls a step where there are 10, and 52 times the bytes, in every calm query. That was reckoned and not built.

Instead the relay pings all members with its requests. *The moment that all but four have answered,* it deals those four's tasks out again, to stand-ins that have answered, from the ten that have. If one of the four answers
after all, that is cancelled. No timer is involved when a peer has no more than 1 ms of work; with up to 5 ms, the four get three times the excess. A real cell's dashboards have 3 or 4 ms, so they do wait for a timer, of under 10 ms. `tools/frozen.py` measures it: on 14 peers 4a65fbf took 3.8 ms
when calm and 329 (90 to 488) with 4 just frozen, and 0e0ad49 takes 4.3 and 6.7 (5.3 to 7.4). One run each.

It covers peers that were frozen when the query began. One that freezes between its answer to the ping and its reply is noticed by the timeout, 20 ms later.

The catalog had a timer on that path too. A root fetched its news from a voter of its own choosing, and asked another after 15 ms. It now asks the peer that it heard from last.

## Counting the bytes of hedges that lose

Bytes used to travel up with results, so a result that was dropped took its count with it. Now each peer has one meter for a round, and replies carry its reading. After a round in which calls were cancelled,
the relay asks the members for theirs. At first it did not after small work, where that puts a wait back, and only callers counted. [Bug 82](bugs/82-query-statistics.md) changed both.
