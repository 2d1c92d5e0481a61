# Queries over many cells, and many peers to a core

## The problem

All tuning had been at 28 peers, where rows dominate. In the fleet a peer has 170,000 rows and a 36th of a core. At 5.5 queries a
second that is 5 ms of CPU for each peer and query at full load, appends included. A message to a peer that has been off its core
costs 100 µs or more, and the profile is flat. So what counts is messages and wake-ups.

We ran the fleet's shape in small: 280 peers in two cells with 47 million rows, 35 pinned to each of 8 cores, and once 560 with
95 million on 12. **The machine was shared and its host stole up to a quarter of the time, so the same run varied twofold.** Every
figure here is from one run. Counts are steadier than times.

## What it was, largest first

**Pings.** With 560 peers a scan cost each up to 277 packets, where a query that ended quickly cost 6. An awaited link was pinged every 10
to 40 ms, and every peer with a call open woke every 5 ms to look. Now pings thin out as a call grows old, and the watcher sleeps until
something is due.

**False stalls.** With nobody out, 12% of a scan's rows were rebuilt, at ten times their cost, which made more peers look stalled. A trace of every
ping and hedge showed four causes:

| cause | what was done |
| --- | --- |
| Patience ignored the slowest fifth of the *connected* peers, which is all that a lead ever pings | a fifth of those lately heard |
| A lead or a root times too few others to know of a crowd | it also goes by how late its own timers are, and by the patience that pings and pongs now carry |
| A read from memory that lost its core counted as a slow disk: the median pong reported 87 ms of waiting | a read counts only if its thread blocked. The 99th percentile is now 0 |
| The client began a copy of a query at each 50 ms of its root's silence, and dropped the oldest: 84% of queries had copies, up to 20 | it still begins one, but withdraws it if the root revives within 100 ms, and begins another only while all are silent. 32% have one |

Hedges of tasks and relays have the same rule for a third try. A large task's hedge also waits, for as long as patience exceeds its least,
to see whether the stall lasts; we did not measure that by itself. The whole mix, with about 60 small appends a second; p50 and p90 in ms:

| | queries a second | rows of scans rebuilt | dashboard | adhoc | heavy | cores of 8 |
| --- | --- | --- | --- | --- | --- | --- |
| only the first cause and own timers, calm | 5.5 | 7 to 12% | collapsed | collapsed | collapsed | 6.8 |
| the same | 3.3 | 4 to 5% | 1,083, 4,136 | 2,826, 8,235 | 5,713, 11,089 | 6.4 |
| all four (4a8b84e), calm | 5.5 | 0.3 to 1.1% | 290, 744 | 578, 2,023 | 1,040, 4,093 | 4.2 |
| with 1% frozen, and 80 MiB a peer | 5.5 | 2.5 to 2.8% | 262, 662 | 467, 1,435 | 696, 2,108 | 4.5 |

These runs' answers were not checked; the simulation and the tests check the same code.

**Every query called on every group.** Appends were dealt over a cell's ten homes, so each had some rows of each hour, and a task
for each slice at both edges of each window. With `--groups-per-day 1` a day's rows go to one home. A week then has tasks in three or so groups
of a cell if it has a rollup, and an hour in one or two whatever it asks. In ms of CPU for each peer, with the watcher's sleep added in the same step:

| a week of | dealt over all | one group a day |
| --- | ---: | ---: |
| `totals` | 5.1 | 0.7, and 2.1 in another run |
| `busiest_switches` | 3.4 | 0.7, 1.5 |
| `one_switch` | 3.5 | 2.1, 1.5 |
| `slow_flows` | 8.0 | 5.0, 4.0 |
| `top_networks` | 45 | 5.8, 7.9 |

The first column was taken beside a compiler, so the gain is overstated. The bulk load went from 158 to 83 s. It is not the default:
where each peer has a core of its own, it would leave half of them idle in a week's scan, and nine tenths in a day's.

**Every member asked for the catalog's news.** A query's snapshot is newer than nearly every view. But a group's stripes look the same from
their last append on, so the relay names that snapshot instead. Only a group with fresh appends still asks.

**Every root had relays of its own.** Sixty roots would have made sixty peers of each cell shake hands with all 140, and find each frozen one
for themselves. All now use the cell's three feeders, and a root picks them on different machines where it can.

**A relay kept 16 MiB of replies unmerged,** and asked for half as much again to merge them. With 80 MiB a peer, a sketch of each of 20 groups from each
task was refused on real machines. It now merges at 2 MiB.

**After a lull nobody remembered the crowd.** On 30 real machines a lone dashboard took seconds just after a restart. We did not see that here, and our
explanation is from the code: patience was back at 20 ms, a relay's hundred dials took longer than the 80 that each was allowed, and every hedge dialled more. Now a
dial is allowed more for each other that is under way, and from 1,000 peers on, silence is borne for at least 80 ms. `peer_calls` in the metrics counts each kind of message.

## At 28 peers

20 million rows on 8 cores, rough, 333 queries, all right. Two pairs of runs on a badly disturbed machine, before the last change above. The median was 431 and 354 ms
before, and 395 and 244 after; the p99 2,307 and 2,830 before, 2,216 and 1,042 after. That shows no large loss, and nothing finer.

## The root of 64 cells

`examples/cells.rs` runs a top-k's rounds over 1.5 billion generated rows in 3,200 tasks. We feared that slacks, added up over so many, would
force more rounds. They did not: two were enough. But the root was sent nearly every key, since a cell that forgets some adds to the slack, and 64 of those
would have. Now slacks are also added up for each value of each key column (`rounds/reach.rs`). A switch's rows are in one cell or two, so
only those slacks count, and a cell sends 256 keys. The first round at the root:

| top 25 ports of | before | after (e1038ff) |
| --- | --- | --- |
| an hour, one round | 466 kB, 7 ms | 380 kB, 8 ms |
| a day | 3,084 kB, 30 ms | 1,131 kB, 17 ms |
| a week | 4,260 kB, 44 ms | 284 kB, 2 ms |

A key of one column gains nothing: the top 100 subscribers are 4.7 MB and 59 ms, which their class can afford. No second level of merging was needed.

## Small stripes

With 5,800 stripes in place of 200, as dense as 190,000 in the fleet, six queries took 2.2 to 17 ms of each peer, about twice as much. Nothing stood out in the profile.

## What is left

- A dashboard is some thirty wake-ups in a row, each of which waits its turn at a crowded core. At half load its *median* here is the fleet's target for the p99.
- Among 64 cells every query meets a peer that has just frozen, and pays a patience and a half for it: 60 ms more at the median, one query at a time.
- A root's first query shakes hands with 64 relays. Here it had two.
- Not built: leaving out the call to the time's holder where a slice has no edge; sending an open stripe's newest entries with the task; one round for a top-k
  whose cells have disjoint keys, which any append that strays to another cell would spoil.
