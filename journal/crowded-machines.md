# Staying out of collapse with 36 peers to a core

## The problem

On 30 one-core machines, 1,080 peers took the fleet's share of appends, or one query a second, but not both. We had put that down to the number of packets that a
query needs. **That was wrong.** A single `totals` query over one hour stopped every append, for as long as the load went on, and 15 s after it ended all was well.
Something was feeding itself.

All figures are single runs on those machines, with 430 appends a second. Each has 300 producers there, and 36 in the fleet, so a backlog grows eight times as long.

## What a collapse looks like from inside

| | appends alone | collapsed |
| --- | --- | --- |
| idle time of a machine | 20 to 75% | none, and a quarter withheld by its host |
| threads waiting for the core | | 50 to 65 |
| packets a second, each way | 400 to 1,500 | 3,200 to 5,000 |
| round trip of the network itself, median | 2 ms | 6 to 25 ms |
| bytes that peers had not yet read | | 0.3 to 1.4 MB a machine |

So the network was well, and peers were not getting to read it. The tunnel, the clients and the kernel left all 36 about a fifth of the core, which is
one turn of 3 ms every 600. A call then takes over a second, and a commit is some ten calls in a row. Every fixed limit was shorter than that:

- Patience stopped at 1 s. So everybody was suspected, and each append was sent to group after group. Pings were as many as pieces.
- A feeder gave up a batch after 2 s, and a read after 2.5.
- Raft threw away any call that took longer than its heartbeat of 400 ms. The leader lost its majority again and again, and began to replace voters that it took for silent.
- A client withdrew its copy whenever the first peer stirred, and made another at the next silence, each on a new connection.

Our count of "55 segments a peer for each query" had also been inflated: it included the tunnel's own TCP. A warm query makes 1 to 3 calls for each peer.

## What was done, in order

| step | then |
| --- | --- |
| **A postman** for small pieces (below). Patience may reach 5 s, and follows a peer's own late timers. A call is not pinged until it has taken twice as long as usual. Four queries a lane, not twelve (eb0d0de) | one query a second: no collapse, p99 13 s. At 1.5: collapse |
| A peer whose patience is over 250 ms counts the cluster as *crowded*. Its time limits are then five times as long, an append waits 8 s for a silent member, and the usher lets in one query a lane (d12e88d) | 1.5 a second, from a cold start: recovered after 40 s, all answered. The next run, at one a second: collapse |
| Raft's timeouts are six times the usual, not twice. Voters and feeders may run at a lower niceness. A client that has met one silence watches ever less eagerly (49f527e) | 1.5 a second, beside cold scans from the first second: appends kept going, and caught up after 100 s. 24 of 130 queries were still open when the run's time ended |

We twice believed it cured after one good run. The changes within a step were not measured apart.

**The client is the benchmark's own, and it was changed.** It still tries another peer after 50 ms of silence. But from then on it allows four times the
request's age, where it used to go on at 50 ms. A client that keeps to 50 ms for ever can probably still hold such machines down.

**On 250 machines** the first full load again ended in a lasting overload, though appends now got through ([fleet.md](fleet.md)). On one machine the producers, who mostly ping, took half as much of the core as all its peers'
I/O, so we added `--silence-ms` and set it to 1,000. That was another wrong guess: the overload came all the same.

## The postman

A switch appends twice in five seconds, so the [beat](small-appends.md) finds nothing to join. But with one group a day, all of a cell's 56 appends a second go to the same 14.

| | |
| --- | --- |
| a beat for the whole cell | not built: it shares the syncs, and no packet |
| one peer takes the cell's rows and codes them | it would see every record |
| **one peer carries the pieces, encrypted** | chosen |

A member derives a key for each writer, and tells only that one. The postman is a feeder, and makes a round at most every 100 ms. Whatever it does not report as synced is
sent directly, so it is never needed, and it judges nobody.

| appends alone | calls for pieces a second | the peers' cores | mean wait |
| --- | --- | --- | --- |
| directly | 6,000 | 5.0 to 5.4 | 100 to 125 ms |
| by post | about 1,600, by arithmetic | 3.7 to 4.1 | 140 to 155 ms |

## Smaller things

- **Feeders** went by a hash, which gives the busiest of 250 machines four of the 192 (a model of 200 draws). Ranking machines on a ring gives three. They are now dealt in turn to the machines with the
  fewest, and so one each.
- **Rows that are turned aside** went to any other home, so after a bulk load every home had rows at every window's edge: 600 tasks for a dashboard in 8 cells. They now go to the next day's home,
  which has that day's late rows anyway: 430 tasks. We had hoped for 200.
- **Fewer homes for a week** would cut calls further. Not built: with three of ten, the busiest machine would have 1.8 times the average rows in place of 1.4, and a query waits for that one.
- **The simulation** now takes these paths (`--large`). Two of its first 48 seeds failed: the narrower lanes refused a burst that should have waited, and a peer whose three feeders
  had all gone silent never found that out in time, since nothing watched them. Both were fixed.
