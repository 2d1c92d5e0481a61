# A real cell with mirrors

## The question

[Hedging a late peer](prompt-but-late.md) won on one machine and collapsed on 140, and the model does not reproduce that collapse.
On one machine the peers share their cores and their page cache, and a byte on loopback costs next to nothing. So neither can say:

1. Does the gain of [mirrors](mirrors.md) and [one hedge](one-hedge.md) hold on a cell of 140 uneven machines, beside 80fad5c5 on the same ones?
2. Does the brake hold there at three times the rate, and just after a restart, while no mirror is filled?
3. What do the slowest queries then wait for?

A smaller cluster would not do. The relay's load, and the chance that a holder and its mirror are both out, grow with the cell.

## Method

One set of 140 virtual machines of one core, and four for the analysts'. Each version loaded the same 1.14 billion rows in bulk. Each run began from a copy of those disks, with all peers just started, and asked 700 checked queries, rough.
The new code first waited for its mirrors, which took 50 s for one and 85 s for two. The old code began at once, with empty stashes, and no version had untimed queries first. So the old code is colder than in [earlier runs](prompt-but-late.md).
These machines were about twice as slow as that earlier set: 80fad5c5's dashboards took 150 to 190 ms at the median, where they had taken 90. No fault hit the catalog's leader. It took 175 core-hours.

| build | has |
| --- | --- |
| A | [mirrors](mirrors.md), [the hedge](one-hedge.md), [lazy directories](lazy-directories.md) and [synced receipts](receipts.md) |
| B | also [the top-k in one pass](one-pass.md), [trials of relays](second-relay.md), empty tasks that end at once, and twice the brake |
| C | also no hedge of a large batch for a missed ping. Two machines had been lost and replaced, so it had a new load of the same rows |

## Results

Medians and p99s in ms, in the order in which they ran. No answer was wrong. Apart from [one start that failed](#a-start-that-failed), nothing failed or was refused.

| | seed | dashboard | adhoc | heavy | the mix | acknowledgement | the peers' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A | 1 | 182, 659 | 199, 712 | 599, 2,796 | 206, **1,861** | 93, 342 | 18.8 |
| 80fad5c5 | 1 | 188, 2,167 | 329, 5,152 | 1,082, 13,719 | 246, **10,689** | 100, 498 | 23.9 |
| A, two mirrors; disturbed | 1 | 176, 611 | 201, 907 | 577, 5,807 | 208, **3,272** | 101, 347 | 19.3 |
| 80fad5c5 | 2 | 159, 2,759 | 291, 6,187 | 926, 11,976 | 216, **10,368** | 97, 340 | 22.7 |
| B, two mirrors | 2 | 174, 794 | 207, 1,054 | 567, 2,003 | 205, **1,632** | 91, 325 | 18.9 |
| B, two mirrors | 1 | 170, 650 | 189, 577 | 492, 1,817 | 196, **1,185** | 84, 253 | 17.1 |
| B | 2 | 171, 749 | 184, 658 | 566, 1,933 | 204, **1,195** | 96, 255 | 18.4 |
| 80fad5c5 | 3 | 148, 1,299 | 250, 2,291 | 674, 5,156 | 196, **2,800** | 95, 313 | 22.0 |
| C | 3 | 186, 790 | 211, 586 | 598, 2,402 | 217, **1,601** | 123, 474 | 18.8 |
| C | 2 | 158, 512 | 180, 723 | 474, 1,599 | 186, **1,180** | 93, 290 | 17.3 |
| C | 1 | failed | | | | | |
| C, three times the rate | 4 | 225, 878 | 331, 2,566 | 1,057, 5,632 | 281, **3,728** | 131, 416 | 40.1 |

The disturbed run shared its machines with the copying of a 200 MB program to each.

1. **The gain holds.** With the same seed the p99 fell 5.7 times (A), 8.8 and 1.7 times (C), for 15 to 24% less CPU. The target of 500 ms is **missed.** It is not known what the faster set would show.
2. **Three times the rate did not collapse,** and nothing was refused, but 750 ms is **missed** by far. Queries before the mirrors are filled were not tried.
3. **A second mirror showed no gain,** in one undisturbed pair: 1,632 against 1,195. So the default stays at one.
4. **B over A** has no clean pair. A with one mirror took 1,861 and B with two 1,185, on the same seed.

## What limits it now

- **`top_networks` with nothing to rebuild.** Its median is 930 to 950 ms, in A and B alike, and it is 4% of the queries. So no hedge can bring the mix's p99 under a second on these machines. Its 0.57 bytes a row are 650 MB for a week, through a tunnel on the same cores.
- **The relay.** A dashboard's median is 160 to 190 ms in every version, and 80fad5c5's was lower in two of the three seeds. `subscribers_by_app` takes 640 ms, and sends one relay 160 kB from each lead. Both want [the tree](second-relay.md).

## Hedges for a missed ping

A's relays logged 123 rounds with over 150 ms of work for a peer, in its two runs.

| the first hedge came | rounds | batches offered, median | the round, median and 90th percentile |
| --- | --- | --- | --- |
| before seven tenths of that work could have been done | 42 | 81 | 946, 2,623 ms |
| later | 71 | 17 | 679, 1,326 |
| never | 10 | 0 | 500, 849 |

The early ones can only come from a missed ping. A busy machine of one core misses pings often, and a dozen or more batches need each peer, so a quarter of the cell's work was done twice. Neither the model nor loopback has such pings.
Now only a batch of at most 20 ms is hedged for that. A larger one waits until the peer is out, which is at most 100 ms later, and then only that peer is replaced.

By itself, on seed 2, the heavy class went from 566 and 1,933 ms to 474 and 1,599, and the peers' CPU fell by 6%. The mix's p99 did not move. That is one pair on two loads, and within what equal runs differ by.

## A start that failed

In one of twelve restarts of all peers, C's third, the cluster never came to rest. For four minutes, and before any query or fault, status found 127 to 138 peers up and no leader. No append or query succeeded. The next start, from the same disks, was sound.
The script had deleted the peers' logs before we saw it, so the cause is unknown. It may be the machines' network, a peer that the run before had left running, or the program. [Bug 85](bugs/85-seen-and-never-traced.md) has it.
