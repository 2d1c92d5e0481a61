# Where the time goes

## The questions

On one machine the peers share their cores, and a byte on loopback costs next to nothing. Only a cell of 140 machines can say:

1. How does a query's wait divide into phases, what do the machines do in each, and why are the last ones last?
2. How far is that from the least time that these machines could need?
3. What gives way first at six times the rate, and under queries that nobody tuned for?

## Method

One set of 140 virtual machines of one core, and four for the analysts'. It is *the cell* of [the benchmark](../docs/benchmark.md): a 64th of the real fleet, with a core and a real week for each switch. **The 64 cells cannot be had, and the fleet of 9,000 peers on 1,000 machines was not run.**
The load was 1.14 billion rows in bulk, since a week's feed takes 17 hours. Each run began from a copy of those disks, after the mirrors were filled. Each is a single run. They took 45 core-hours.

The peers log when each call, batch, round and slow step ends, and each machine notes its cores' ticks every 20 ms. [tools/timeline](../tools/timeline/__main__.py) puts them on one clock, by the calls that had the least time to spare, and makes the tables.
The log costs a relay about 110 lines a round. The median machine is 1.3 times as slow as the fastest, and the slowest 2.3 times. Traffic passes through a tunnel on the same core.

**The limit** adds three things, each at its own floor.

- Round trips of 3 ms, the least that these machines have: one for the client, one for the snapshot, one to the leads, and one for each further step or round.
- One relay's kernel and TLS for 140 peers: [8 ms a round](second-relay.md).
- Each core's 7.4 million rows of a week, with every needed byte read and checked once: 0.8 to 1.6 ns a row. For `top_networks` also the [0.32 bytes a row](one-pass.md) that say which rows are the winners', at the [20 ns](what-a-slow-query-waits-for.md) that a byte costs here.

## The first table

The build is 76da1be2. 700 queries, rough, all answers right: a median of 233 ms, and a p99 of **1,249.** The phases are means in ms, summed over a query's rounds.
*Before* is the client's attempts, the plan and the snapshot. The next three end when half, 90% and all of the leads' replies have been read. *After* is the relay's and the root's work from then on.

| | median | limit | before | to half | to 90% | to the last | after | up to the 90%, % of the leads' cores: rows, calls and kernel, network, disk, stolen, idle | the relay's core, % idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| all | 234 | | 43 | 78 | 55 | 80 | 38 | 12, 16, 6, 0, 6, **60** | 20 |
| the slowest 1% | 1,346 | 90 | 55 | 446 | 372 | 250 | 236 | 14, 15, 7, 0, 7, **57** | 31 |
| dashboards | 197 | 20 | 46 | 52 | 38 | 61 | 30 | 7, 16, 6, 0, 6, **65** | 21 |
| adhoc | 235 | 25 | 40 | 56 | 54 | 82 | 35 | 13, 17, 6, 0, 6, **58** | 21 |
| a week of `subscribers_by_app` | 509 | 26 | 38 | 299 | 70 | 165 | 51 | 19, 14, 6, 0, 6, **56** | **4** |
| a week of `top_subscribers` | 565 | 40 | 40 | 205 | 131 | 147 | 70 | 18, 17, 5, 0, 5, **54** | 15 |
| a week of `top_destinations` | 614 | 43 | 49 | 214 | 162 | 148 | 87 | 27, 19, 5, 0, 5, **45** | 22 |
| a week of `top_networks` | 1,099 | 90 | 44 | 436 | 306 | 173 | 117 | 17, 15, 7, 0, 7, **54** | 33 |

Why the last batch of a round was last, in % of the time after the 90%:

| | it had been dealt again | a slower or descheduled machine | a fault | its link, or the relay | more work | waiting for others |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| all | 50 | 14 | 13 | 16 | 4 | 2 |
| the slowest 1% | 57 | 21 | 15 | 2 | 5 | 0 |

**We are 10 to 20 times the limit, and the machines mostly wait.** So the peers must coordinate otherwise. Cheaper rows alone would not do. Single queries' timelines show what they wait for:

1. **Small steps at stalled peers.** Nine tenths of a dashboard's leads have ended after 40 ms. But they call other peers for steps of a few ms, and in nearly every round two or three machines are descheduled for 50 to 150 ms. During such calls 72% of the callee's time was stolen.
   Each holds up some ten batches. The hedge comes after 60 to 170 ms and sends 30 to 80 batches again, which meet new stalls. That is the column "dealt again".
2. **Nobody remembers a slow link.** The root relays 98% of the rounds, and each root finds the same slow peer anew, after it has dealt tasks to it.
3. **The relay's core.** It takes 30 to 50 ms to read a round's censuses, replies and pings. A later round whose leads need 1 ms still takes 28 to 55. A third of the queries were sent twice, probably because a busy root missed its client's pings.
4. **Chains of steps.** A lead of `top_networks` takes 320 to 390 ms for three or four tasks, with its core idle half the time. The relay then merges for 100 ms.
5. Some steps take 206 to 222 ms, which is TCP's least timeout.

We had guessed that the heavy class was bound by its rows and bytes, and dashboards by the relay alone.

## Pushed to its limits

| | median, p99 in ms | % of the cores up to the 90%: rows, calls and kernel, network, stolen, idle | what gave way |
| --- | --- | --- | --- |
| six times the rate, rough, 1,500 queries, all answers right | 644, 16,855 of those answered | 27, 29, 11, 11, 22 | 13% were refused, with the machines 65% busy. Adhoc queries took 4 s at the median. Nearly half of the time came after the 90%, mostly in batches that were handed back after two seconds and dealt again |
| the unforeseen mix at 1.4 a second, calm, 120 queries, **answers not checked** | 2,101, 24,671 of those answered | 27, 23, 11, 9, 30 | A week's `count(DISTINCT dst_ip)` and half of the `conversations` had not ended when the run did, after 29 to 76 s. `billing_region` took 23 s in 247 rounds. Columns that travel moved 0.6 to 3.3 GB a query, which loopback hides |

## After the changes: the questions

The changes since aim at stalled machines and at the relay's core, neither of which one machine shows. So the same cell is asked again, with the old and the new build in turn on one set:

1. Do they shorten the phases that they aim at, and which phase is longest then?
2. Do they hold at three times the rate?

## The second table

Another set, which was a little slower: its median machine took 1.5 times as long as its fastest. *Old* is 76da1be2. *New* is 59cb423d, with [branches](branches.md), [the changes to the heavy class](heavy-class-on-a-cell.md) and [cheaper steps](cost-of-a-step.md).
They ran in this order on copies of one load, and took 67 core-hours. Every answer was right, and nothing failed or was refused. Medians and p99s in ms:

| | seed | dashboard | adhoc | heavy | the mix | the peers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| new | 11 | 168, 496 | 252, 952 | 551, 1,533 | 210, **1,147** | 17.3 |
| old | 11 | 188, 623 | 230, 1,777 | 622, 2,747 | 225, **1,777** | 17.0 |
| new | 12 | 173, 731 | 220, 1,069 | 509, 1,742 | 210, **1,367** | 18.6 |
| old | 12 | 206, 903 | 244, 1,256 | 592, 2,226 | 244, **1,636** | 18.2 |
| new, three times the rate | 14 | 270, 1,249 | 370, 7,438 | 941, 9,119 | 333, **7,131** | 45.8 |

The p99 fell by 35% and 16%, and the median by 7% and 14%, for 2% more CPU. Two pairs are few, since equal runs differ by a third. The changes were not timed apart, but the phases tell some of them apart. With seed 11, old and new:

| | median | limit | before | to half | to 90% | to the last | after | new, % of the leads' cores: rows, calls and kernel, network, disk, stolen, idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| all | 225, 210 | | 24, 30 | 97, 91 | 55, 61 | 114, **76** | 40, **26** | 16, 17, 7, 0, 7, 53 |
| the slowest 1% | 2,211, 1,432 | 90 | 23, 29 | 455, 606 | 336, 467 | 1,242, **260** | 240, **33** | 21, 19, 8, 0, 7, 46 |
| dashboards | 188, 168 | 20 | 22, 27 | 63, 70 | 33, 35 | 65, **35** | 30, **18** | 8, 17, 8, 0, 9, 58 |
| adhoc | 230, 252 | 25 | 24, 36 | 66, 69 | 51, 59 | 123, 109 | 39, **24** | 14, 17, 7, 0, 7, 55 |
| a week of `subscribers_by_app` | 767, 553 | 26 | 14, 25 | 346, **205** | 50, 144 | 272, 190 | 73, 81 | 27, 15, 6, 0, 7, 44 |
| a week of `top_networks` | 1,272, 1,008 | 90 | 20, 30 | 541, 515 | 388, 360 | 468, **170** | 129, **29** | 19, 17, 8, 0, 7, 50 |

A dashboard's new phases count its heads' replies and the batches that were dealt again, and not all leads'. The slowest 1% were last for more work (53%), for being dealt again (28%), for a fault (15%) and for a slower machine (4%).

- *After* shrank where the relay no longer waits for late ledgers, and where a second round went. That is the clearest gain.
- Parked replies took 140 ms from the first half of `subscribers_by_app`, and gave 90 back later.
- Branches gained less than the model's third. In the three dashboards that we read, the relay still sent 40 to 70 batches directly, since heads gave up members that had stalled. Its core was still three quarters busy.
- Adhoc queries gained nothing at the median.

## What stood in the way

We were still 8 to 20 times the limit. In the order of what they cost the p99:

1. **A large scan's work stays with its holders, however slow they are.** The median lead of `top_networks` takes 410 to 470 ms, and the last 800 to 1,100. Meanwhile the leads' machines are idle half the time, and the 4 slots in 14 that have only parity have no rows to read.
   Those have the mirrors, and could take a part from the start. That needs a relay that knows which mirrors are filled, and how fast each machine is.
2. **The brake holds back the hedge that is needed most.** At three times the rate, 26 of the 40 slowest queries had waited for seconds at one peer, mostly for its permits, while a third of the cell was idle. The three slowest got their first hedge after 8 s.
   Queues elsewhere make the cell look crowded. The brake should ask whether the *other team* has room. The old build was not run at that rate here. [An earlier one](a-cell-with-mirrors.md) had 3,728 ms on another set, so this may be a loss.
3. **Machines that are descheduled for 50 to 150 ms.** A dashboard's ragged ends need over a hundred particular peers, and two or three of those stall in nearly every round. Only needing fewer peers ends that.
4. **The root is its own relay,** and its core is 75 to 85% busy during a round.

## The third table

[The final scans](version-4-at-scale.md#the-cell), on a third set, whose median machine took 1.3 times as long as its fastest. 500 rough queries with seed 11, just after all peers had started, and all answers right: a median of 156 ms, and a p99 of **799.**

| | median | limit | before | to half | to 90% | to the last | after | % of the leads' cores: rows, calls and kernel, network, disk, stolen, idle | the relay's core, % idle |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- | ---: |
| all | 156 | | 20 | 72 | 42 | 51 | 17 | 15, 16, 7, 0, 4, **57** | 20 |
| the slowest 1% | 1,044 | 90 | 17 | 335 | 266 | 400 | 40 | 22, 20, 9, 0, 5, **44** | **7** |
| dashboards | 120 | 20 | 21 | 55 | 27 | 25 | 11 | 7, 16, 7, 0, 5, **66** | 27 |
| adhoc | 192 | 25 | 19 | 61 | 40 | 65 | 15 | 12, 16, 6, 0, 4, **61** | 15 |
| a week of `subscribers_by_app` | 458 | 26 | 15 | 138 | 118 | 101 | 67 | 21, 15, 6, 0, 4, **54** | 17 |
| a week of `top_subscribers` | 438 | 40 | 28 | 170 | 126 | 172 | 49 | 24, 18, 6, 0, 4, **48** | 14 |
| a week of `top_networks` | 709 | 90 | 15 | 372 | 199 | 123 | 21 | 23, 19, 10, 0, 6, **41** | 10 |

| why the last batch was last, % | it had been dealt again | a slower machine | a fault | its link, or the relay | more work | waiting for others |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| all | 64 | 10 | 11 | 10 | 3 | 2 |
| the slowest 1% | 59 | 20 | 9 | 2 | 10 | 0 |
| a week of `top_networks` | 6 | 63 | 5 | 0 | 27 | 0 |

We are 6 to 18 times the limit. The brake no longer holds a swamped peer's work, and `top_networks` is now last for a slower machine more than for more work. What stands in the way now:

1. **The root's core is 80 to 93% busy during a round, while the leads' are half idle.** It relays the round, and also has a share of the rows. Only dashboards have branches.
2. **`top_networks` moves 580 MB** between the holders of its two families, and half of its leads need 370 ms for that. In the model, bytes at half their cost take a quarter off the mix's p99.
3. **Nobody knows a machine's speed before dealing.** The model gives that 13% of the p99.
4. Stalled machines, as before: most of the time after the 90% goes to batches that were dealt again.

## On one machine, with a feed

b91493e2 and 50ca3100 took turns on 32 cores that ran nothing else: `bench --peers 28 --load feed --rows 6M --queries 250 --append-rate 1875 --producers 140 --rough`, with the seeds 7100 to 7102. All 1,500 answers were right.

| | old | new |
| --- | --- | --- |
| the median, ms | 18, 17, 17 | 15, 18, 14 |
| the p99, ms | 72, 102, 70 | 85, 94, 71 |
| the peers' cores | 1.6, 2.0, 1.8 | 1.6, 2.2, 2.3 |
| bytes moved for a row | 0.09, 0.07, 0.07 | 0.14, 0.15, 0.16 |

At this size the p99 gains nothing, and **twice the bytes move.** More rows took the rebuilt route in each pair, 3.9% against 2.3% on average. The real cell's bytes did not change.

We tried to trace that with b91493e2 and the code just before [work began to move](moving-work.md), on four overfull cores, with 120 queries and 1 or 2 million rows. **It did not come back as a steady difference, and no cause was found.**

| bytes a row; % of the rows by the rebuilt route | old | new |
| --- | --- | --- |
| calm, with no hedges | 0.18; 0 | 0.17; 0 |
| rough, seed 7100 | 0.41; 3.2 | 0.16; 5.2 |
| rough, seed 7101 | 0.15; 5.0 | 0.24; 4.5 |

So the plain routes move no more than they did. The rough runs differ by a few queries of 1 to 5 MB each, where the same query mostly moves a tenth of that. Those look like rebuilds of open stripes, which have no mirror.
A seed fixes which peers fail, but not which groups they are in, or how many stripes a feed makes: the calm pair had 21 and 12. The three pairs above may have differed by chance, or by something that only quiet cores show.
