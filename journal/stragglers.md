# Is the coded route worth it?

## The question

The project's claim is that decoding the first ten replies beats asking the holders of the data. Against holders that are
simply waited for, that is easy. But Shardcount can also hedge a holder by rebuilding its slice, and the coded route reads 1.4
times the data. It might have gained nothing.

## The measurement

`tools/stragglers.py`, as of commit 80fad5c5: 100 peers on a machine of 8 cores, 10 million rows, five queries a second. The query sums three columns
over whole hours, with rollups off and no appends. Slow peers freeze for 1 to 10 s at a time, and are others every 30 s. Three
machines each ran every point for 300 queries, on their own data (00a9585). Lines are medians, and bands the range.

![The wait of a sum by three routes, as the share of slow peers grows](results/stragglers.svg)

| slow peers | coded, p50 and p99 in ms | holders, hedged | holders, not hedged |
| --- | --- | --- | --- |
| 0 | 17, 161 | 30, 143 | 30, 128 |
| 1% | 17, 96 | 41, 137 | 2,152, 7,251 |
| 2% | 17, 93 | 47, 153 | 4,141, 7,953 |
| 5% | 18, 98 | 58, 187 | 6,112, 11,812 |
| 10% | 19, 112 | 73, 266 | 13,845, 80,402 |

- **Hedging gains most of what there is to gain.** One slow peer in a hundred costs the unhedged route fifty times its p99.
- **The coded route's median does not move,** and is under half the hedged one's as soon as any peer is slow. At the p99 it is 1.4 to 2.4
  times better. Its tail includes the client's own 50 ms when its root is the frozen one.
- It is faster with nobody slow, too: 14 calls a group, against 14 and a task for each slice.
- Its p99 is worst with nobody slow. That point is the first after loading, which we suspect, but did not check.
- Only freezes were imposed. [slow-peers.md](slow-peers.md) is about slow disks and links.

## What the first attempt found

In the first sweep the coded route's median rose from about 25 ms to 50 as soon as two peers were slow. A window of whole hours
cuts no zone, but the planner saw that it cut stripes, and sent every holder a task to find no rows. The query then waited
30 ms to learn that one was frozen. Such windows now make no task (c6f9873).

A window that is not whole hours still needs holders for its edges, and so do open stripes under a rollup's keys. So nearly
every dashboard query of the benchmark takes 99% of its rows from the coded route, and its wait from the other 1%.
