# 9,000 peers under the full load

## The questions

A [seventh of the fleet](a-cell-a-third-time.md) failed and refused nothing, and its rough p99 of 1,073 ms was near the target. Some costs grow with the whole fleet and not with a cell:
the catalog's commits and feeds, a root's 64 relays, and the chance that some peer has just frozen. One machine cannot hold 9,000 peers, so only many can show which of these sets the wait.

1. Does the fleet carry all the appends and 20,000 queries an hour, and what does a slow query wait for? 250 machines of two cores, which is half the fleet's CPU. The seventh kept 28% of its cores busy, so that should do.
2. Can it load and read 300,000 stripes? The same machines.
3. What are the final code's figures at the fleet's full CPU?

## On 250 machines of two cores

a5d66328, with more logging. Each machine had 36 peers with the default settings, and the analysts' had four cores. 1.5 billion rows in 7,000 stripes, 120,000 more a second from 9,000 producers, and 20,000 queries an hour.
In the rough run one machine was destroyed after about 35 s, and the catalog's leader was killed after 70. Each is one run. It took 135 core-hours, and [results/nine-thousand](results/nine-thousand) has the reports.

| median, p99 in ms | queries | dashboard | adhoc | heavy | the whole mix | acknowledgement | cores busy, of 502 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 400 | 373, 2,114 | 430, 2,467 | 1,205, 4,465 | 450, **2,926** | 187, 1,204 | 231 |
| rough | 600 | 520, 3,580 | 701, 4,460 | 2,196, 8,801 | 692, **6,488** | 255, 3,486 | 268 |

Every answer was checked. None was wrong, and no query failed or was refused. Rough, 0.15% of the attempts to append were. [The last time](fleet.md) that 9,000 peers ran, on half these cores, one query a second overloaded them.

### Where the CPU goes

Each machine's peers were sampled every second. A least-squares fit of their CPU on the queries that were running gives these costs, which are rough for the rarer queries.

| | CPU-seconds each | share |
| --- | --- | --- |
| appends, the catalog and idling | 51 a second | 44% |
| a dashboard | 5.8 | 15% |
| a week of `top_networks` | 85 | 9% |
| of `top_destinations` | 75 | 4% |
| of `top_subscribers` | 63 | 6% |
| of `subscribers_by_app` | 49 | 5% |
| all others | | 17% |

280 peers on one machine, with as many rows for each, take about half as much for a row of those four. Their profiles are flat: the dearest function has 9 to 24%. The peers are under half of what keeps a machine busy. The rest is its tunnel, its kernel and the load.

### What a slow query waits for

Roots now log each round's median and last cells (`query::root::waits`). The rounds of the calm run, in ms:

| | p10 | median | p90 | p99 |
| --- | --- | --- | --- | --- |
| the median cell | 41 | 115 | 518 | 1,462 |
| the third last | 83 | 262 | 987 | 2,321 |
| the last | 112 | 348 | 1,259 | 2,510 |
| then the root's merging | 0 | 1 | 8 | 51 |

1. **Bunches of heavy queries set the p99.** The peers got at most about 195 cores, and had 90 of them to spare. Four week-long tops within two seconds bring 280 CPU-seconds, and each took 6 to 9 s. Every cell is slow then.
2. **A few slow machines set the median.** The last cell takes three times as long as the median one. In each of 38 and 33 of 199 slow rounds, the last call involved one of two machines, which lost a third of their time to the host.
3. **One feeder beside a voter was the last relay in 104 of 1,183 rounds,** where its fair share is six. Roots now prefer a feeder on another machine than a voter's. That gain was not measured by itself. The table bounds it at a quarter of the median.

**Wrong guesses.** We had expected the root's 64 replies and the catalog's leader to be the limits. The root merges in 1 ms, and the leader took 15% of a core. We then blamed the rough run's storms on the lost machine and the dead leader, which they followed by some seconds.
The fit explains most of each by the queries that happened to be asked.

**Not built.** New homes could avoid the voters' machines while a cell has idle peers, as half of these were. A real week puts every peer in four groups, so that would help only the benchmark.
A root could remember its slow relays, but it sees a query only every 11 s, and each change costs a handshake.

### Small stripes

With `--stripe-rows 2000`, the load **collapsed** at 35,000 stripes. It fell from 11 million rows a second to about one, and to none for 15 s at a time. No peer died and there was no election.
The leader sent 31 to 46 MB a second while almost nothing was acknowledged. We stopped it after 95 s.
[catalog-overload.md](catalog-overload.md) has the cause and the cure.

## On 500 machines of two cores

c486bddb. We asked for 1,000 machines of one core, and could have only 500. So each had two cores and 18 peers. Peers that share two cores even out each other's bursts, which probably flatters the waits a little.
Above 256 machines, this network delays the first packet to a machine that has not been sent to for half a minute. With the small stripes below, it took 508 core-hours.

[The earlier figures](earlier-figures.md#the-fleet) have a p99 of **1,343 ms calm and 1,211 rough,** with nothing wrong, failed or refused. The calm run came first, straight after the load.
The peers took 106 cores when calm, against 101 on 250 machines. **So the gain over that run is the room, and not the code.**

| rounds of the rough run, ms | p10 | median | p90 | p99 |
| --- | --- | --- | --- | --- |
| the median cell | 27 | 53 | 175 | 404 |
| the last | 82 | 165 | 444 | 967 |

- **The slowest machine sets the p99.** The median cell would meet the target twice over. Three machines lost 45% of their time to their hosts, where the median lost 2%. They were in the last call of 30, 26 and 20 of the 151 traced rounds of over 400 ms.
  Hedging such peers is the obvious cure, and it has [lost three times](prompt-but-late.md).
- **The faults cost little.** 1,351 freezes, 539 slow disks and links, 65 deaths and a destroyed machine added 21 ms to the median. A new leader led 0.4 s after the old one was killed, and no acknowledgement in the next 40 s took over 1.3 s.
- The destroyed machine's stripes were not repaired within the run, since the default grace is 15 minutes.

### Small stripes again

8,982 peers, with `--stripe-rows 2000`. The load no longer stopped. It slowed from 10 million rows a second to 3 or 4, and some appends took 80 s. The leader sent 10 MB a second and took a third of a core; what held the rate there was not traced.
At its limit of 330 s it had 1.39 billion rows in 228,000 stripes, so **300,000 was not reached.**

At 20,000 queries an hour the cluster was overloaded, though it did not collapse: it answered 286 of 300 at a median of 3.5 s, refused 14, and took all the rows. At half that rate the p99 was 3.7 s, and nothing was refused.
The first run began a minute after the load, with cold caches, and with rollups and moves still pending. The peers took 319 and 184 cores. That is about 50 CPU-seconds a query, against 10 with large stripes.

We had thought of this as a test of stripes. But a cell gets its groups by its number of stripes, so there were 2,639 groups where there had been 337, and eight times the tasks for each query. We did not tell the two costs apart.

## What it means for 9,000 switches

This is computed, not measured. A real fleet is 64 copies of [the cell](earlier-figures.md#one-cell): a core and 8 million rows for each peer, 250,000 stripes and 2,560 groups in all. Every query asks every cell, so each has just that run's load.

| | from | for the fleet |
| --- | --- | --- |
| a switch's CPU | the cell's peers took 11% of a core on average, and 24% at most | the same. The run with small stripes had these groups on a ninth of the cores |
| the catalog | 9,000 peers at the full rate of appends: no peer took over 20% of a core | the same. A year's stripes [nearly fill a voter's memory](voter-memory.md) |
| the root | it merged 64 replies in 1 ms, and 15 at the p99 | little more, since the replies are sums, sketches and tops |
| the wait | the cell's rough median is 0.12 s, and its p99 1.2 to 1.8 s | that of the slowest of 64 cells |

Two estimates of the last. Among 9,000 peers the last cell took 3.1 times the median one's time, and 2.4 times at the p99. That gives a median of 0.4 s and a p99 of 3 to 4 s.
Or take, for each query, the worst of 64 of the cell's rough waits for that query and span. That gives 0.47 s and 4.8 s, with a dashboard's median at 0.34 s. It counts shared bursts as if they were separate, and cannot exceed the worst wait that was seen.

So we expect **a median of about 0.4 s and a rough p99 of 3 to 5 s,** if switches are as quick and as uneven as these machines. Real switches have no tunnel to pay for, but may have slower cores, flash and links.
