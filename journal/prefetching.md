# Stand-ins fetch ahead

**This has been removed,** since it broke invariant 2: see [bug 83](bugs/83-fetching-ahead.md). The measurements say what that costs.

**The problem.** In a real cell the first rebuild of a holder's columns takes seconds, where its scan takes a tenth of one, and another peer is slow every 30 s.
**The decision.** Once a cell has a straggler, all its stand-ins fetch the columns that queries needed, in the background.

## Why a hedge is so dear

A holder of a real week has 11 million rows of each column. Rebuilding four columns moves about 1 GB, into four stand-ins for each group that the holder is in, each with
one core and about 100 MB a second. Nothing in the code avoids the tenfold traffic: a tree of partial sums moves as much.

But those ten slices are the whole family of that group. A stand-in keeps them ([stash.md](stash.md)), and then answers for any holder of the group at a holder's own cost. So the
traffic is paid once for each group and column. What is left to choose is when.

| | |
| --- | --- |
| when a query needs it | 40 groups, of which a straggler touches four. So for the first minutes most stragglers are new, and they set the p99 |
| always, for every column that is scanned | A third more disk in a cell that never has a straggler. Not built |
| never: wait for the holder | A freeze lasts 1 to 10 s, and a dead peer's repair a minute |
| **when some holder of the cell has been out for a second** | Chosen |

It is a copy of the hot columns, and we say so: the disk goes from 0.39 of the CSV to about 0.6 while stragglers last, and for 15 minutes after. The target of 0.35 is missed by more than before
in that time. `--stash-mib 0` turns it off.

## With and without

140 machines, rough, 800 queries, starting from empty stashes; one run each, answers unchecked. Waits in ms.

| | dashboard p50, p90 | adhoc | heavy | refused | peers' cores | disk |
| --- | --- | --- | --- | --- | --- | --- |
| fetching ahead | 246, 528 | 362, 826 | 994, 4,028 | 0 | 28 | 0.51 |
| only when a query needs it | 289, 659 | 484, 1,496 | 1,973, 8,728 | 16 | 33 | 0.49 |

Short runs say otherwise. In 350 queries that began with three peers out, fetching ahead had 14 refused and waits of up to 18 s, nearly all in the first half minute. Two runs without it had 0 and 1 refused, and waits of up to 6 and 13 s.

## What went wrong

- Any rebuild used to start it. One false alarm during a bulk load then filled the stashes of a calm cell: 0.44 of the CSV after the load, and 0.48 a minute later. A stand-in now pings
  the holder, and says nothing unless it stays silent for a second or has a slow disk.
- That was not enough. In both calm runs that came straight after a load, the disk still rose to 0.50 or more. In one of them a trace showed peers reporting slow disks, of 80 to 200 ms. This is not mended.
- Sending whole columns from a sixteenth of the rows on, where it is a quarter for numbers, would have kept more. It also sends more rows than the query needs, and was taken back unmeasured.
