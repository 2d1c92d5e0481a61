# What made the slowest queries of a real cell slow

**The problem.** A cell of 140 one-core peers no longer collapsed, but its slowest 1% of queries took 4 to 6 s, also when calm. We had guesses and no profile.
**The decision.** Hedge only peers that are late with a ping, judged against the same round's other pings. Keep a round's results until the next one asks for them, and ask
the same leads. Check a round's fragments with one message for each peer.

## How we knew

A throw-away patch had every step time its wait for the network, the queue and the core, and had the relay log the last batches of each round, and whom it did without and why.
`perf` sampled whole machines. All runs are of 140 machines and 1.14 billion rows, with appends. They are single, short and unchecked, and were made on two sets of machines.
One burst of heavy queries moves a p99 twofold, so the traces decided more than the totals did. [results.md](results.md) has the checked runs.

| what the traces showed | what we had guessed | what was done |
| --- | --- | --- |
| A top-k's second round scanned everything again. A task's result was kept for a second if the task was quick, and one slow peer made the first round longer than that. `top_networks` then moved 3.9 GB and not 2.0 | that it always moved 3.5 to 4 GB, and needed a new plan | A first round's results are kept for 20 s, and those that expire first make way first |
| The second round also went to other leads than the first, as it did without every peer that any task had avoided | | The root remembers whom each task did without, and the task goes back to its lead. A second round took 0.9 to 1.1 s in the worst cases, and now takes 50 ms |
| A peer with a slow link was done without, and taken back 50 ms later. A frozen one was noticed only after 300 to 600 ms. The timeout was three times the usual round trip, and the relay's own sending made that 50 to 100 ms | that the constants needed tuning | A peer is late if all but a few have answered the round's *first* ping, and a grace has passed. One that is out gets no grace to come back |
| `one_switch`, with 20 ms of work for each peer, waited 1.4 s for a permit. Heavy tasks held all six while they waited for a slow machine | | A far cheaper query can always have two |
| A scan on a slow machine overran its claimed cost, fell behind every newer query, and stood still for 7 s | | It falls back only at four times its claim |
| A dashboard's relay made 560 calls, with 1.5 MB of stripes' names, to learn that each group had its fragments | that the edges' tasks were the cost | The census, below |
| A query of one hour was costed as a scan of a whole day, since late rows stretch every stripe. It got three times the tasks, and waited for permits | | Only the lines within the window count |
| Most tasks of a narrow filter called the time's holder about late rows that the filter had already dropped | | The lead looks first |

## Hedging a peer that is only busy: lost

Stand-ins that have a holder's columns can do its work at its own cost, and 40 of the 140 peers hold only parity of the busiest family. So we expected much from moving work off the
slowest machines. Rough; waits in ms, as the median and the p99. *Cold* runs begin with empty stashes, and have the same seed. *Warm* ones follow them, with another.

| | | dashboard | adhoc | heavy |
| --- | --- | --- | --- | --- |
| hedge once the last sixth of the calls has taken half as long again (a71b26a) | cold, 600 queries | 177, 905 | 237, 3,837 | 762, 16,224 |
| never | cold, 250 | 160, 579 | 230, 3,003 | 1,009, 4,485 |
| the same, but at a price that says whether the stand-ins have the columns (a439d5a) | cold, 250 | 179, 2,062 | 221, 3,263 | 916, 4,411 |
| | warm, 400 | 151, 604 | 179, 1,238 | 717, 5,541 |
| never, and fetching ahead at a third of the pace | cold, 300 | 147, 600 | 215, 2,584 | 645, 4,745 |
| | warm, 400 | 132, 457 | 187, 825 | 615, 2,501 |

Nearly every slow round spent its whole budget, mostly on the wrong peers. A batch waits for up to eight peers, and a long queue of permits spreads to a slow peer's partners. Hedging a stand-in
also moves its tasks to one that has nothing. So a busy peer is now hedged only as a last resort, after twice as long again as all the others took.

A narrower rule (850f3b4) hedged just one peer a round, and only if its queue was longer than rebuilding would take. It picked the right peer, the catalog's leader. But the same 300 calm
queries, in turn, had a p99 of 1,824 and 2,277 ms with it, and 2,072 and 1,734 without. It was removed too. We did not get to try it under the slower leader, where it might have paid.

## Judging every ping by the round's own: lost

At first the quick rule applied to all of a round's pings, with a grace of three times the work (2a3612f). In the cell that was fine. With 9 peers to a core, whole machines stall for 100 ms or more in most
rounds, and a rebuild is paid for by the same few cores. 315 peers on 35 machines, calm:

| | p50, p99 in ms |
| --- | --- |
| the quick rule for all pings | 318, 2,780; 327, 6,303; 322, 5,028 |
| the same with hedges off | 162, 952 |
| before any of these changes (bc88930) | 177, 818 |
| **only for a peer that has not been heard from, with a grace of ten times the work** | 176, 1,230; 155, 1,005 |

The tables above were measured before this change, and the figures in results.md after it.

## Letting a lead give up on a small step: lost

A few small steps took 500 to 1,000 ms between two peers that both answered the relay. Lost packets are the likely cause: each machine had some 50 TCP timeouts in 20 minutes. In ca03897 a lead asks a stand-in
too when its own ping is late. Warm, dashboards took 144 ms at the median and 449 at the p99 with that, and 126 and 456 without. It was removed.

## The census

A query must fail if a stripe has fewer than ten fragments within reach, even where a rollup or a few holders could answer. Tasks used to count the members that they met, and groups with too few
were asked in full. A rollup's own group was not asked at all, so a stripe with nine fragments could still be answered.

Now each member gets one list of stripe numbers, about 700 bytes, in the packet that carries its ping. The counting by tasks is gone.

## Prefetching more slowly

Fetching ahead at a quarter of each peer's time made a dozen healthy disks report waits of 250 to 450 ms. They were done without, which caused more rebuilding. It now takes a ninth of the time,
and a disk is slow only from 500 ms. The slow disks of the benchmark report 1,000.

## What is left

**A dashboard waits for its relay's core.** That is the bottleneck, by this profile of an idle cell, in ms of the relay's one core:

| planning and encoding | the network stack and the machines' tunnel | reading replies, and its own tasks |
| --- | --- | --- |
| 15 | 30 | 20 |

The middle part is some 680 packets at 45 µs each. The census took most of the bytes away, and almost none of the packets, so the median fell only from about 160 ms to 130. We had expected half. Delaying
acknowledgements gained about a tenth of the time to the last answer, in runs that were not alike otherwise. The two dashboards that rank keys need two rounds, and set the p99.
Every query must hear from a hundred peers, so the next design would be a tree of relays. We reckon that ten relays of four groups each would save 30 ms, and triple the cell's packets. It was not built.

**The first half minute of a first straggler** still sets the p99 of a rough run, since it must be rebuilt while the rest of the cell fetches ahead. One such run, after a restart that left
many disks cold, had a heavy p99 of 9.9 s.

**The catalog's leader** spends a third of its core on commits and reads, and has a full share of every scan besides. It was the busiest machine in every run that we looked at, and the last batches of the slowest
heavy queries waited for it. Giving it fewer stripes, or its tasks to stand-ins for good, is the next thing to try.

## A bug that the new timing uncovered

Seed 62 of the simulation named a range as lost with only four peers out. A member had said that it lacked a stripe, which had just moved. The relay waited 6 s for the silent four, and by then the stripe had
moved back, so the old reply was believed. A stripe whose count of moves has changed is now asked for again.
