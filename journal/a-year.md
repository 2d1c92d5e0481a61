# A simulated year

## The question

Whether anything grows without bound, once rows expire and peers come and go. No test ran for longer than a few minutes of one cluster's life.

## Options

| | |
| --- | --- |
| drive only the catalog's state machine | quick, and `state/tests/churn.rs` does it. It sees no memory and no files |
| real processes with a retention of seconds | `test_retention.py` does a dozen rounds so. Thousands would take hours, and resident memory is too noisy to show a slow leak |
| the simulation, for a year of the peers' own time | it runs about 12 times faster than life with 28 peers, so that is a month |
| **the simulation, with wall clocks that run 14,400 times faster than the peers' timers** | chosen: three minutes |

A day is then 6 s of timers. A year has some 1,500 stripes and a fault every other day, a quarter of them replacements, but only 2,200 heartbeats.
So it would not show a leak of a few bytes for each heartbeat. Half of the founders are never harmed, since a restart hides any leak.

## What it found

At first memory rose steadily, from 51 MB on day 18 to 272 MB on day 306 for the whole process. A sampling profile of the live blocks told why.

| | |
| --- | --- |
| the simulation's own | The tasks of a killed peer refer to each other, so its memory outlives it here and not in life. Dials to a machine that is gone for good stayed on the wires. Memory is now charged to the peer that allocated it, and only peers that never restart are measured |
| buffers that were still filling | A voter's history of changes (32,768, or 4.5 MB) and its log. They are full by day 100 |
| **a leak** | A writer kept a queue and a task for every member that it had ever sent a piece to. In 14 peers they went from 2.5 MB on day 60 to 6.5 MB on day 300. They now end when the member is removed |

Files also rose, and the first guess was rollups that were never removed. They were the stash's, whose 15 minutes are 150 days here.

Two years, after that, with the largest and smallest memory of the peers that never restart:

| day | checkpoint | stripes | groups | memory | files |
| --- | --- | --- | --- | --- | --- |
| 240 | 4.9 kB | 68 | 2 | 8.0 and 1.05 MB | 1,941 |
| 480 | 5.7 kB | 57 | 2 | 7.8 and 1.05 MB | 2,034 |
| 720 | 5.6 kB | 58 | 2 | 7.3 and 1.06 MB | 1,789 |

## What is left

- Until it restarts, a peer remembers the address of every peer that it has known, in a few hundred bytes at most. The catalog keeps the id of every revoked one.
- Producers, labels and a rollup's keys outlive their rows, up to their caps. The year has one producer and a dozen keys, so it does not test those.
- It is one cell. Feeders and relays are not in it.

## What a year leaves behind

![The catalog, memory, files and groups on each day of a simulated year](results/year.svg)

These are 28 simulated peers under a retention of 14 days, with an append about every hour, on earlier code that had 9 voters. Every other day one loses power or its disk, or is replaced
for good. All figures level off. The saw's teeth are the voters' logs, which are cut at each checkpoint. The [stash](../docs/configuration.md#flags) keeps a file for 15 minutes of the peers' own
timers, which here is 150 days. This repeats it in about three minutes, and fails if anything grows or any answer is wrong:

```sh
target/release/simulate 1 --days 365 > journal/results/year.csv && tools/year.py journal/results/year.csv > journal/results/year.svg
```
