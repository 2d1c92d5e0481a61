# Runs of earlier versions

**Every figure on this page was measured on earlier code,** which the short hashes name. [Many bugs have been fixed](costs-of-the-fixes.md) since, and these fixes cost time:

- The catalog had 9 voters, and a commit needed 5. It now has 13 and needs 9, for a query too. A sample of the other peers also confirms each read and each commit.
- Peers that stood in for a straggler could [fetch columns ahead](prefetching.md) of the queries. That is removed, and the latest runs with stragglers had it on.
  In one comparison on 140 machines, the median waits were 1.2 to 2 times as long without it, and 16 of 800 queries were refused.
- The root sorts the groups that it keeps, and `approx_top_k` scans the rows where weights are close.

In [one small rough run](costs-of-the-fixes.md#timings) on 28 peers, with most of the fixes, the median wait rose from 14.5 to 18.7 ms, the p99 stayed at 71 ms, and the processor time rose by 22%.

A *calm* run has no faults, and in a *rough* one peers stall and die. The p99 is the wait that 1% of queries exceed.
[benchmark.md](../docs/benchmark.md) describes the load, and has the commands. Unless it says otherwise, a figure is for 28 peers on one
machine of 32 cores, with 100 million rows, while 120,000 rows a second are appended. No run had a wrong answer.

## A real cell

**The cell answered every query, but missed its targets for waits by 1.6 to 2.4 times.** 140 peers on 140 virtual machines of one core (the analysts' has four), 1.14 billion rows,
1,875 more a second, 20,000 queries an hour, default settings, a new seed for each run. Waits are in ms, as the median and the p99. Each row is one run, and [results/cell](results/cell) has the reports.

| | refused or failed | dashboard | adhoc | heavy | the whole mix | acknowledgement | cores busy, of 143 | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| target for the p99, rough | 0 | 250 | 1,000 | 3,000 | | 1,000 | | 256 MiB |
| **f855564, calm** | 0 of 1,000 | 122, 458 | 141, 723 | 638, 8,567 | 146, 3,714 | 26, 117 | 36 | 225 |
| **f855564, rough** | 0 of 2,000 | 156, **588** | 216, **1,580** | 664, **5,593** | 190, **3,103** | 31, 223 | 40 | 223 |
| then calm with hedges off, unchecked | 0 of 300 | 129, 739 | 150, 735 | 644, 3,942 | 150, 1,972 | 27, 114 | 36 | |
| 668b1b0, calm, 40,000 an hour, unchecked | 0 of 400 | 181, 857 | 280, 2,744 | 1,964, 14,428 | 232, 8,523 | 59, 210 | 58 | |

Every answer of the first two runs was checked, and none was wrong. The rough run had 41 freezes, 17 slow disks or links and 6 deaths, and none hit the catalog's leader. It began with the stashes
nearly empty.

**The heavy p99 follows the machine that leads the catalog,** which was the busiest in every run. The same 300 calm queries had a p99 of 3.4 and 7.3 s under one leader, and of 1.7 to 2.3 s in four runs under
another. [tail-of-a-cell.md](tail-of-a-cell.md) has the profiles: dashboards wait for their relay's one core.

Two earlier versions ran on another set of machines. Sets differ up to twofold, so the gain over 47be936 is likely, but has not been shown side by side. 4a65fbf stopped asking when 100 queries were open or had failed.

| | refused or failed | dashboard | adhoc | heavy | acknowledgement | cores busy | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4a65fbf, calm | 72 of 224 | 1,479, refused | most refused | most refused | 32, 300 | 34 | 264 |
| 4a65fbf, rough | 74 of 150 | 14,443, refused | most refused | most refused | 30, 375 | 36 | 427 |
| 47be936, calm | 0 of 500 | 170, 538 | 239, 1,439 | 756, 7,714 | 37, 177 | 51 | 144 |
| 47be936, rough | 0 of 1,000 | 253, 1,111 | 355, 2,590 | 919, 10,461 | 48, 505 | 53 | 179 |
| 47be936, calm, 120,000 an hour | 516 of 1,300 | 757, refused | most refused | most refused | 107, 787 | 99 | 215 |

```sh
shardcount host --dir DIR --seed $SEED:7399 --machines 140 --peers 1 --listen 0.0.0.0 --drag --threads 1
bench="shardcount bench --cluster DIR --machines 140 --machine $NUMBER --meet $HUB:15000 --grace 20 --give-up 100"
$bench --rows 1140M --small-rows 2M --queries 0
$bench --append-rate 1875 --producers 140 --queries 2000 --rough
```

| target | measured | |
| --- | --- | --- |
| the rough p99 within 1.25 times the calm, or 100 ms | 1.28 for dashboards, 2.2 for adhoc, 0.65 for heavy | **missed** for two classes |
| hedging makes no class wait longer when calm | the medians are the same. The p99s of runs that are alike differ by more than these do | not shown |
| at three times the highest rate, 90% as many answers, and the rest refused within a second | 47be936 answered 12.7 a second, against 8.7 at 40,000 an hour. 478 of the 516 others were refused within a second, and 15 were still open 20 s after the end | **missed** in part, and not repeated since. The highest rate is at least 40,000 |
| nothing refused under 70% busy | nothing at 55%; at 69% on average, much (47be936) | not shown |
| network bytes a row: 0.1, 1 and 4 by class | 0.002, 0.013 and 0.62; `top_networks` alone about 2 | met |
| 95% of dashboard rows by the coded route | 99.0% | met |
| bulk load, 60,000 rows a second for each core | 81,700; and 69,900 and 72,900 on two other sets of machines | met |
| 0.35 disk bytes a CSV byte | 0.37 loaded, 0.39 after the calm run, and 0.53 after the rough one | **missed** |
| 256 MiB at most | 225 | met |

## Several peers to a core

35 machines, short runs, answers unchecked.

| | appends | queries | p50, p99 of the mix, in ms | cores busy, of 38 |
| --- | --- | --- | --- | --- |
| the fleet's density: 315 peers and 52 million rows, calm | 4,200 rows a second | 20,000 an hour | 176, 1,230 and 155, 1,005 | 14 to 15 |
| the same, rough | | | 218, 1,806 | 15 |
| bc88930 on the same machines, calm | | | 177, 818 | 14 |
| bc88930, rough | | | 247, 4,008 | 16 |
| the crowd: 1,260 peers and 210 million rows | none | one at a time | 373, 4,617 | 21 |
| the same | 17,000 rows a second | 3,600 an hour | **15 of 30 failed** | 33 |

**The crowd does not hold,** even at a fifth of the benchmark's queries, so 9,000 peers on 250 machines were not tried. The fleet's density is worse than 4a65fbf was on 140 other machines, where its p99 was 363 ms calm
and 824 rough with a sixth of the cores busy. These runs came before [appends were made cheaper](cost-of-an-append.md), and those of the crowd before the last change to hedging.

## One machine

**On one machine the median is a sixth lower than that of 4a65fbf, and the p99 is no better.** Rough, 500 queries, in turn on a machine that ran nothing else, with a new seed for every run. No answer was wrong.

| | p50 | p99 | dashboard p99 | adhoc p99 | slowest heavy | acknowledgement p50, p99 | cores | leader hit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4a65fbf | 27 | 252 | 126 | 115 | 376 | 100, 212 | 6.6 | |
| | 29 | 375 | 116 | 354 | 524 | 100, 223 | 6.5 | |
| | 26 | 230 | 123 | 119 | 411 | 100, 212 | 6.2 | yes |
| f855564 | 24 | 355 | 95 | 199 | 839 | 47, 202 | 8.4 | |
| | 22 | 312 | 139 | 189 | 999 | 41, 168 | 8.2 | |
| | 22 | 312 | 76 | 190 | 1,038 | 41, 129 | 8.0 | |

The slowest heavy query takes twice as long in every pair, as it did with 47be936, and we have not traced why. The peers use a quarter more CPU, where 47be936 used nearly twice as much. The median acknowledgement
misses the baseline's 15 ms. Disk was 0.58 to 0.60 of the CSV at the end.

Week-long queries one at a time, calm, on the same 32 cores. One run; geometric means in ms.

| | f855564 | DuckDB 2.0.1 | ClickHouse 26.12 | against the faster | target | |
| --- | --- | --- | --- | --- | --- | --- |
| dashboard | 14.2 | 47.0 | 55.4 | 3.3 times as fast | 5 times | **missed.** Given hourly totals, DuckDB takes 10.1 |
| adhoc | 29.9 | 24.7 | 35.9 | 1.21 times as long | 1.5 | met |
| heavy | 114.2 | 117.6 | 138.8 | 0.97 | 1.5 | met |
| the slowest query | 250 | 407 | 244 | 1.02 | 1 | **missed,** narrowly |

On 14 peers a dashboard takes 4.9 ms, and 7.7 just after four have frozen (`tools/frozen.py`).

## Before the scheduling was rebuilt

Everything from here on was measured on 4a65fbf or earlier.

Rough conditions, the [baseline](baseline.md) and b15ddf4 in turn on a machine that ran nothing else, with the same
three seeds and the same `bench`. Waits are in ms. **The baseline had the easier task:** freezes only, since it cannot be given slow
disks or links, and 500 queries, since longer runs of it do not end. b15ddf4 had all three kinds, and the full 2,000.

| | p50 | p99 | dashboard p99 | adhoc p99 | heavy p99 | acknowledgement p99 | cores | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 74 | 1,359 | 1,167 | 1,321 | 2,871 | 694 | 17 | 377 MiB |
| | 129 | 3,546 | 3,546 | 2,922 | 4,296 | 1,697 | 19 | 418 MiB |
| | 88,941 | 72 failed | | | | 13,094 | 25 | 2,794 MiB |
| **b15ddf4** | 35 | **1,180** | 683 | 1,479 | 3,215 | 343 | 9.3 | 513 MiB |
| | 31 | **466** | 186 | 321 | 713 | 198 | 8.7 | 382 MiB |
| | 32 | **523** | 209 | 428 | 1,248 | 213 | 8.8 | 433 MiB |
| calm, 700 queries (39e7bf3, other seeds) | 20 | 224 | 84 | 156 | 305 | 151 | 6.1 | 157 MiB |
| | 19 | 235 | 146 | 115 | 326 | 155 | 5.7 | 157 MiB |
| | 18 | 226 | 86 | 166 | 335 | 151 | 5.8 | 172 MiB |

A fault hit the catalog's leader in the baseline's first run only. With b15ddf4 the first 500 queries had a p99 of 666, 284 and 377 ms,
and the last 500, with 40% more rows, of 2,142, 421 and 1,004.

Since then stand-ins [keep what they are sent](stash.md), peers that return [get slots back](placement.md), and a
[slow root](slow-peers.md) has another peer relay. 68faec8, which is b15ddf4 with one fix, and f672039 in turn, with new seeds, all three kinds of slowness,
and 1,300 queries:

| | p50 | p99 | dashboard p99 | adhoc p99 | heavy p99 | slowest | acknowledgement p99 | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 68faec8 | 46 | 1,046 | 358 | 1,682 | 1,857 | 2,360 | 288 | 386 MiB |
| | 37 | 605 | 397 | 312 | 708 | 1,553 | 289 | 391 MiB |
| | 37 | 1,797 | 878 | 972 | 3,382 | 3,547 | 262 | 395 MiB |
| **f672039** | 31 | **321** | 153 | 213 | 489 | 549 | 201 | 214 MiB |
| | 34 | **408** | 169 | 242 | 613 | 744 | 196 | 222 MiB |
| | 28 | **428** | 139 | 211 | 827 | 943 | 196 | 235 MiB |

The leader was hit in the old code's second run, and in the new code's first two. The machine's cores waited for their host for 453, 106 and 81 s in the old
code's runs, and for 189, 156 and 5 s in the new code's, which flatters the first and third pairs.

**The only run of full length was far worse.** Just before f672039, 2,000 queries with seed 101 had a p99 of 2,194 ms (759, 2,043 and 4,347 by class). Its slowest came in five
bursts of up to eight week-long heavy queries. It was the first run on a fresh virtual machine, whose memory had not been touched, as it was before the six above. We do not
know how much that explains. Two runs of that seed with still earlier code, one without the stash, ended without a report, and their errors were not kept.

**The baseline and 98c5b46, with the same task,** in turn on a machine of 8 cores: 25 million rows, 1,000 more a second from 9,000 producers, freezes and deaths, 400 queries.

| | p50 | p99 | dashboard p99 | adhoc p99 | heavy p99 | acknowledgement p99 | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 136 | 19,212 | 15,300 | 14,823 | 22,682 | 8,898 | 322 MiB |
| | 114,704 | 80 failed | | | | 53,867 | 540 MiB |
| | 127,987 | 159 failed | | | | 38,351 | 533 MiB |
| **98c5b46** | 39 | **825** | 679 | 715 | 1,333 | 450 | 100 MiB |
| | 60 | **1,724** | 448 | 1,142 | 2,103 | 444 | 99 MiB |
| | 44 | **493** | 272 | 317 | 993 | 294 | 80 MiB |

That load is past the baseline's capacity, so the ratio means little. The machine's speed drifted: the second seed gave 322 and 427 ms some minutes later, with 5e41171 and 9ba532b.
With 30,000 rows a second the baseline ended in no report on either of two machines.

**Short of CPU.** 5e41171 and 0f89c8f at the same time on 8 cores each, which changed sides from pair to pair: 25 million rows, 30,000 more a second, all three kinds of
slowness, 500 queries, a seed for each pair. Here and in the next table a loop of idle priority kept the virtual cores from halting, since waking one could double every wait.

| | p50 | p99 | dashboard p99 | adhoc p99 | heavy p99 | acknowledgement p99 | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5e41171 | 117 | 3,321 | 1,619 | 3,760 | 5,017 | 2,248 | 4.7 |
| | 103 | 1,517 | 1,169 | 1,695 | 1,708 | 2,755 | 4.9 |
| | 322 | 7,216 | 3,010 | 6,100 | 10,071 | 4,417 | 5.0 |
| | 72 | 1,410 | 581 | 2,123 | 3,435 | 489 | 4.9 |
| **0f89c8f** | 86 | **1,707** | 959 | 1,658 | 3,183 | 1,122 | 4.3 |
| | 82 | **2,361** | 824 | 2,449 | 3,057 | 2,220 | 4.5 |
| | 124 | **6,890** | 1,383 | 7,743 | 7,735 | 3,102 | 4.4 |
| | 55 | **686** | 264 | 601 | 1,127 | 298 | 4.1 |

The leader was hit in the old code's first run and the new code's second. Medians, dashboards, acknowledgements and CPU gain in every pair. **The p99 halved in two, and was
worse in one:** a burst of heavy queries while two peers are out still fills such a machine for seconds. Earlier pairs had made the code between those commits look worse than 5e41171
(2,887, 2,917 and 3,488 ms against 2,847, 589 and 1,273; at full size 1,910 against 1,144). That did not recur side by side, and the two defects that the search found were in both
([overload.md](overload.md)).

**0f89c8f at full size,** on 20 cores, one run each from the same loaded rows. The rough run is longer, and so ends with 13% more rows. A fault hit the leader.

| | queries | p50 | p99 | dashboard p99 | adhoc p99 | heavy p99 | slowest | acknowledgement p99 | largest peer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | 600 | 23 | 371 | 69 | 231 | 487 | 487 | 147 | |
| rough | 1,300 | 39 | **516** | 152 | 375 | 740 | 1,149 | 209 | 230 MiB |

Calm at 40,000 queries an hour, 6b2d100 had a p99 of 594 ms against 401 at 20,000, on a host that withheld a quarter of its time.

**The highest rate.** On 8 cores with 20 million rows, 50,000 queries an hour cost almost nothing, and 100,000 sometimes cost seconds. Past capacity queries are refused before
they cost much, and appends go on. After 30 s of a million queries an hour, waits were back to normal at once ([overload.md](overload.md)).

**Cold caches** (5e41171; 8 cores, 25 million rows, no appends, 200 queries, twice each). With the page cache dropped and one disk of 400 MiB a second under
all 28 peers, the p99 was 1,580 and 1,577 ms, against 115 and 110 warm. The slowest were the queries of the first two seconds. The medians were 14 ms, against 12.

## Against DuckDB and ClickHouse

Week-long queries, one at a time, on the same rows and the same 16 cores (b6c8bd7; one run, medians of seven, in ms). Only we take
appends meanwhile. The machine's other cores were busy at times, more so during their turn, which may flatter us. A repeat with fdb8608,
on a virtual machine whose host withheld nearly half of its time, gave us 102, 165 and 571 ms by class, and their side did not finish.

| geometric mean | Shardcount | DuckDB 2.0.1 | ClickHouse 26.12 | ours / best |
| --- | ---: | ---: | ---: | ---: |
| dashboard | 18 | 72 | 83 | 0.25 |
| dashboard, ours without rollups | 92 | 72 | 83 | 1.27 |
| dashboard, theirs with hourly totals | 18 | 15 | 27 | 1.23 |
| adhoc | 37 | 37 | 49 | 1.00 |
| heavy | 183 | 152 | 219 | 1.21 |
| the slowest query | 377 | 726 | 462 | 0.82 |

Our worst are `top_networks` (2.5 times DuckDB), whose key and measure are on different peers, and `subscribers_by_app` (2.3).

**A repeat with 5e41171, on a quiet machine of 8 cores,** with 50 million rows and 30,000 more a second from 9,000 producers (one run, medians of five):

| geometric mean | Shardcount | DuckDB 2.0.1 | ClickHouse 26.12 | ours / best |
| --- | ---: | ---: | ---: | ---: |
| dashboard | 11.9 | 47.6 | 47.7 | 0.25 |
| dashboard, theirs with hourly totals | 11.9 | 5.9 | 14.0 | 2.00 |
| adhoc | 35.0 | 20.3 | 26.4 | 1.73 |
| heavy | 136 | 110 | 130 | 1.24 |
| the slowest query | 205 | 563 | 266 | 0.77 |

There the appends take over a quarter of our cores, and fixed costs weigh more on half the rows. So it does not show whether the
17% of CPU that dashboards have saved ([short-queries.md](short-queries.md)) moves the ratio at full size.

**A crowded host hurts us far more than them,** as 28 processes wake each other. With 11 to 33% of the time withheld during our turn and 7% during
DuckDB's, 100 million rows gave ratios of 0.41, 2.33 and 2.17 by class, and 1.16 for the slowest query (12878b7).

## Stragglers

![The wait of a sum by three routes, as the share of slow peers grows](results/stragglers.svg)

[journal/stragglers.md](stragglers.md) explains it, and [the figures](results/stragglers.csv) are here. With 4 of 14
peers slow, dashboard queries of whole hours took 4.7 ms at their root, against 4.5 with none (p99 18 and 14 ms; 10 million
rows, no appends). Clients whose root was frozen lost 50 ms or more each time.

## The targets

| target | measured | |
| --- | --- | --- |
| dashboards 5 times faster | 4.0 times, on 16 cores and on 8 | **missed.** Messages, and the late rows at a window's edges: [short-queries.md](short-queries.md) |
| adhoc and heavy within 1.5 times | 1.00 and 1.21 on 16 cores; 1.73 and 1.24 on 8 | heavy met; adhoc **missed** on 8 cores |
| slowest query no slower than theirs | 0.82 and 0.77 | met |
| rough p99 within 1.25 times or 100 ms of calm, in each class | one pair on 20 cores (0f89c8f): dashboard 152 ms against 69, adhoc 375 against 231, heavy 740 against 487. Earlier on 32 cores, medians of three: 153 against 86, 213 against 156, 613 against 326 | dashboard met, but for the one run of 2,000 queries. Adhoc **missed** on 20 cores. Heavy **missed**, at 1.5 to 1.9 times: a column's first rebuild, and heavy queries that overlap |
| no wrong answer, lost append or failed query | none | met |
| acknowledgement p99 of 250 ms calm and 1 s rough, and under 0.1% refused | 147 to 155 ms, 196 to 440 ms, 0.018% at most | met, but **missed** on 8 cores with 30,000 rows a second |
| bulk load, 60,000 rows a second for each core | 125,000 to 165,000 | met |
| network bytes a row: 0.1, 1 and 4 by class | 0.014, 0.09 and 0.94 at worst, rough | met |
| 95% of dashboard rows by the coded route | 98.5 to 98.7% | met |
| 0.35 disk bytes a CSV byte | 0.41 to 0.42 loaded, and 0.47 for a sealed stripe of small appends. 0.67 to 0.76 after a rough run, with the stashes | **missed:** [column-format.md](column-format.md) |
| 20 MiB idle | 5 MiB fresh. After use the median has 16, and the voters (then nine) up to 28 | **missed** by the voters, after use |
| 256 MiB at most | 214 to 237 MiB in rough runs, and 244 under hostile queries and bodies. 308 and 732 on a machine far short of CPU, and 218 in one short run like those on later code | met, but **missed** in lasting overload on earlier code: [bug 85](bugs/85-seen-and-never-traced.md) |

Not measured: more than 40,000 queries an hour at full size. [fleet.md](fleet.md) has what is known of many machines.
