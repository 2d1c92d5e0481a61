# Patience from the whole cell, and refusing at the root

**The problem.** 1,260 peers on 12 cores collapsed under their share of the fleet's load: a median query took 2.6 s, and a third of the attempts to append were refused. Pings rose 300-fold, the leader lost its term, and live peers were
marked down. All through it the median peer's timeout stayed at 20 ms, and admission refused 3 queries of 116. A patch of longer fixed timeouts only moved the cliff.
**The decision.** Each peer measures how long its I/O thread waits for a core. The detector spreads what is usual in the cell, and every wait grows with it. A root refuses a query by how many are running, times that lag.

## Why the old estimate was blind

It was a quantile of a peer's own pings, with the slowest four set aside. A relay pings seventy. A writer pings one or two, and only once they are late, so nothing was left to say that all are slow. Admission went by
the queues of the compute threads, but on a crowded core the work waits before those, unread in a socket.

## Measuring the lag

| | |
| --- | --- |
| the detector's round trips | They include its own sending and its own link, and one a second mostly misses the bursts. Not built |
| the kernel's count of time on the run queue | Exact, and blind to freezes. But it is a system call at each waking, only Linux has it, and it misses a thread's own backlog. Not built |
| timestamps on sockets | They go by the wall clock, and are of the newest packet. Not built |
| **how late a timer is** | Chosen. One at each tick, which wakes the peer anyway, and one of 1 ms with a ping, at most ten a second. Pings come with queries, so that samples the bursts |

The peak is kept, and halves each second. A timer that is over 250 ms late is believed only if the next is late too, so a peer that thaws has no lag. What is usual is the most of three: the peer's own lag, the 80th percentile
of those that have answered its pings, and that of its cell. The timeout is at least four times that. **Silence adds nothing,** so any number of frozen peers among prompt ones are passed over as soon as before.

It reaches every caller through `Net::timeout`, `health` and `stretched`. Four places had fixed times of their own, and now add some lags: the hedge's grace, the append's laggards, the detector's rounds, and how often a relay looks.
The multiples (3, 4 and 6) were argued and not tuned.

## The runs

`tools/crowd.py`, 20,000 queries an hour and 16,800 rows a second, 30 to 45 s, single runs. Compilers took up to a quarter of those cores, and the builds had less optimisation than a release's. Other work on the same
bottleneck landed between the rows, so **no row shows one change by itself,** and the first was measured on another day. No checked answer was wrong.

| | | p50, p99 in ms | queries refused | attempts to append refused | elections | false deaths | stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| f03f0682 | calm | 2,633, 5,335 | 0 | 33% | 3 or more | | |
| the cell's lag, and refusing at the root | calm, just restarted | 2,608, refused | 2 of 166 | 15% | 11 | 0 | 18,720 |
| and the postman, the arbiters' shares, early queries, cheaper calls | calm | 228, 1,466 | 0 | 0 | 0 | 0 | 1,336 |
| | calm, just restarted | 3,684, refused | 16 of 250 | 11% | 8 | 0 | 20,430 |
| and elections that adapt, time for the busiest, fewer laggards | calm | 337, 1,790 | 0 | 0 | 0 | 0 | 626 |
| | calm, just restarted | 2,396, refused | 24 of 250 | 0.3% | 0 | | |
| | rough, after that | 1,222, refused | 8 of 250 | 0.01% | 0 | 0 | 2,694 |
| | three times the queries for 12 s | 5,568, 13,189 at worst | 86 of 197 | 1.4% | 0 | 0 | 2,229 |
| and asking every cell, zones of minutes, cheaper rows | calm | 330, refused | 3 of 250 | 0 | 0 | 0 | 614 |
| | three times the queries for 15 s | 2,552, 6,097 at worst | 147 of 230 | 0.2% | 0 | 0 | 1,667 |

**The collapse is gone, and the aim of a p99 under 1 s is missed.** From the adaptive elections on, every run took its rows, and had no election. But this load keeps 8 to 8.4 of the 12 cores busy, about 4 of them with appends and idling,
so a few heavy queries together fill the machine for a second or two. The profile is flat, and the I/O threads are four fifths of it ([cost-of-a-call.md](cost-of-a-call.md)).

In the last flood 5.5 queries a second were answered, as many as are usually asked. Refusals took 0.7 s at the median and 3.5 s at worst, with the client's second attempt. Acknowledgements took up to 9 s. By the progress lines
all was as before some 8 s after its end. The tool's two clocks were 6 s apart in that run, which has been mended, so its counts for the flood are rough. The highest rate without a refusal was not searched for.

That run refused from 14 queries with a product of 1 s, or 6 with 2 s. Since it refused three in the calm, **the limits are now 18 with 1.5 s, or 9 with 3 s, and those were not run.**

## Wrong guesses

- **That the usual lag would say how overloaded a cell is.** It stops rising at 40 to 150 ms. A core is shared evenly among threads, so a member with little to do gets its turn soon, while a feeder, a postman or the leader needs many turns
  and fell 400 to 750 ms behind. Those were the 20,000 stalls. Heartbeats now name the eight peers that lag most, and they get four times their excess, but only in a crowded cell.
- **That patience alone would end the collapse.** It ended the false deaths, in every run. But the leader still lost its term every 4 s, each time stopping all appends, and a cluster that fell into that state stayed there.
- **That a cell's three feeders see all the queries that are running.** With 50 open they saw 4 to 14. The rest were waiting in the slowest cell. Doubling the count did not make up for that, so a root now asks one feeder of every cell.
- **That a ping's answer tells the load.** The answer to a dial tells none. A client that was refused tried a peer at random, which had to dial, and so let it in.

## Admission

| the sign | |
| --- | --- |
| lag alone | Other programs cause it too, and a lone query on a busy machine would be refused |
| the cell's word, by heartbeat | It is 2 s old, in which a threefold flood piles up 4 s of work. Not built |
| each relay, for its own cell | The other cells have done their part by then. It stays, for long queues |
| one usher for the cluster | It was [built and removed](overload.md). Every query would wait for one starved peer |
| **pings from the root, beside its read of the snapshot** | Chosen. They cost nothing while the lag is under 10 ms, and one call a cell otherwise |

A peer counts the queries whose calls it is serving, which `net` knows from their accounts. No caller had to change.

**The benchmark's client was changed.** In a flood it asked nearly every query twice, since every root is silent for 50 ms at some moment. It still does, but while over a quarter of its requests meet a silence it withdraws the copy
if the first peer stirs within a second, and not only within 100 ms. That was not measured by itself.

**What is left.**

- A refusal races with the query's first round, and often loses, so refused queries still cost much. A root should wait for the answers while the lag is high.
- One full feeder refuses a third of all roots. With 64 cells a single starved machine may do that, and should rather be passed over.
- An append that the post holds up goes to its 14 members directly, at several times the cost, just when cores are short. The last flood hedged 4,000 appends and moved 700 fragments, and the calm before it moved 389.
- After a restart all writers dial at once, 770 to 1,200 times a second, and the first half minute is an overload.

## Waiting and asking

`net::ask` has the one race that both hedgers now use, and `flow::timing` the rules for waits and the one back-off. The catalog, the client and the listeners use them. Most of the 236 named durations are still where they were,
and so are the back-offs of the relay and of upkeep.

## What it costs

On a crowded machine a peer that has just frozen is noticed after four lags, 100 to 400 ms in the rehearsal, and a slow disk turns appends aside later. A machine that other programs keep busy counts as crowded too.
