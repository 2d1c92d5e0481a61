# One machine again, and a task for each core

## How it was measured

28 peers of three threads, 100 million rows, and 120,000 more a second, by `tools/one_machine.py`. Each comparison had a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else.
The newer version's `bench` drove all versions. Every answer was checked, and none was wrong. Waits are in ms, and a pair is a median and a p99.

## The problem

Waits had not been timed beside DuckDB's since the work on a cell began. Week-long queries one at a time, as geometric means of one run, with a seed for each version:

| | dashboard | adhoc | heavy | `top_networks` | `top_destinations` |
| --- | --- | --- | --- | --- | --- |
| f03f0682 | 15.8 | 30.5 | 113 | 158 | 211 |
| a5d66328 | 15.6 | 30.0 | 106 | **256** | 152 |
| DuckDB, on the latter's rows | 44.1 | 21.8 | 95 | 84 | 296 |

So all that work had left one machine's waits nearly as they were. CPU over the wait told why: `top_destinations` kept 18 cores busy, and the other large scans 9 to 12.
Only it still has short tasks. The others got [tasks of four million lines](near-the-floor.md#long-tasks), which suit a peer of one core. 28 peers have two homes, so a holder had one task for its three threads.
That entry had named this cost, and had not measured it.

## A task for each core

The relay now divides a member's lines by its own number of cores, and makes no task longer (`query::relay::tasks`). Peers of one core get the tasks that they got before.
A peer that is in as many groups as it has cores gets about one task in each, as before.

One binary with a switch (2551efac), started from copies of the same files, with the same three seeds for each setting:

| the shortest task | dashboard | adhoc | heavy | `top_networks` | `top_subscribers` | p99 of 220 calm queries | peers' cores then |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 13.6, 13.4, 12.9 | 26.4, 24.2, 25.7 | 99, 104, 99 | 208, 199, 194 | 90, 86, 91 | 217, 234, 213 | 7.5, 8.0, 7.6 |
| a million lines | 12.7, 13.3, 12.4 | 21.6, 23.2, 22.1 | 90, 95, 90 | 168, 178, 172 | 90, 97, 100 | 190, 228, 195 | 7.5, 8.4, 8.4 |
| **131,072 lines** | 12.0, 13.7, 13.4 | 21.9, 21.0, 21.5 | 86, 92, 97 | 170, 165, 179 | 94, 96, 98 | 192, 178, 291 | 7.4, 8.2, 9.5 |

During the third seed's last two runs the cores waited 167 s for their host, against under 5 s in the others.
The two floors differ by no more than the runs do. We took the lower, since it also cuts scans of the smaller table: `message_search` took 32 to 33 ms, against 34 to 37.

`top_subscribers` got no quicker, since each task fills its own table of nearly all subscribers. On 14 peers and a busy machine it took 515 ms of CPU when cut in three, and 352 and 450 whole.
So a lone `INT` key in its measures' family keeps its long task.

**What it costs.** A row's CPU over the 28 scans was 0.46 of DuckDB's with a5d66328, and is 0.53 with c486bddb. Four scans were above DuckDB's, and now seven are.
Those are single runs of different seeds, but the rise is mostly in the scans that are now cut:

| ns a row | `one_subscriber` | `slow_flows` | `subscribers_by_app` | `top_networks` | not cut: `top_subscribers` | `top_destinations` | `conversations` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a5d66328 | 0.9 | 6.3 | 9.0 | 25.6 | 9.7 | 28.3 | 112 |
| c486bddb | 1.3 | 7.1 | 11.6 | 31.0 | 9.7 | 26.6 | 158 |

We keep it, since the main job's number is a wait and most of these cores are idle. A cluster whose cores are all busy loses by it.
The relay could cut only while queues are short, but every round of a query must cut alike to find its kept results. That was not built.

## What gained nothing

| tried | before | after |
| --- | --- | --- |
| looking up labels' numbers in an unrolled loop with no check (17cdff9c), as a share of two profiles | 6.1 and 6.9% | 4.8 and 4.4%, and nearly 1% more for clearing |
| judging zones' bounds in batches that stay in the cache (the same commit), three profiles | 11, 16 and 6% | 10, 12 and 9% |
| a screen's pools alone, with their places found first, and loaded four or eight ahead of the stores | 2.0 ns | 2.3 |
| 900,000 sums alone, fetching or touching 256 cells ahead | 2.4 ns, unrolled | 3.0 and 3.7 |

We had again suspected loads that wait for earlier stores. But by instruction, 87% of the samples in `top_subscribers`' sums and 43% of those in the pools follow the one load of a cell. They wait for memory.

## In turn with older versions

Rough, 330 queries, a new load and new seeds for each run. **The baseline had the easier task,** since it cannot be given slow disks or links. In the third round the other two first had a calm run, and so more rows.

| | dashboard | adhoc | heavy | the whole mix | acknowledgement | peers' cores | largest peer, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 58, 1,284 | 67, 779 | 300, 2,509 | 86, **2,128** | 16, 425 | 16.7 | 389 |
| the leader was hit | 71, 685 | 78, 880 | 410, 1,896 | 93, **1,085** | 22, 628 | 17.5 | 365 |
| | 50, 427 | 85, 681 | 250, 706 | 70, **609** | 16, 206 | 16.0 | 351 |
| f03f0682 | 27, 151 | 46, 267 | 116, 628 | 34, **337** | 42, 201 | 9.2 | 220 |
| | 25, 118 | 32, 208 | 124, 581 | 30, **249** | 42, 172 | 8.7 | 191 |
| | 24, 148 | 35, 429 | 128, 1,894 | 31, **429** | 42, 161 | 8.8 | 206 |
| c486bddb | 24, 125 | 35, 268 | 125, 382 | 30, **318** | 43, 178 | 9.1 | 211 |
| | 21, 106 | 36, 289 | 102, 434 | 26, **290** | 52, 189 | 9.4 | 221 |
| | 22, 101 | 43, 241 | 115, 624 | 28, **347** | 43, 213 | 9.0 | 215 |
| calm: f03f0682 | 19, 103 | 25, 150 | 87, 223 | 21, **176** | 41, 100 | 8.6 | 153 |
| calm: c486bddb | 17, 54 | 18, 72 | 72, 321 | 18, **237** | 41, 90 | 8.7 | 144 |

**The median p99 is 0.29 of the baseline's. Against f03f0682 it shows no gain:** 318 lies within that version's range. The median wait is a tenth lower, and the one calm p99 is higher.
The cores waited 61 s for their host during the older versions' second round, and at most 17 s in the others. A fourth run of the baseline, on another machine, had a p99 of 859.
The baseline is still quicker at three things: the median acknowledgement, the bulk load (4.8 to 5.5 million rows a second against 4.2 to 4.5), and loading small appends (570,000 to 740,000 against 430,000 to 540,000).

Earlier, f03f0682 and a5d66328 had p99s of 217 and 244 in 330 calm queries, and of 585 and 487 in 400 rough ones.

## What is left

| target | what limits it |
| --- | --- |
| dashboards | The cheapest takes 8 ms beside the appends, and the target is 9 for the mean. The others' profiles are flat, and led by the zones at a window's ends |
| heavy queries | `top_networks` reads both columns twice, to [move a third of the bytes](screening.md), which gains nothing over loopback |
| `small_packets` | A whole column travels, and is copied about ten times on its way |
| `distinct_far` | **Its cost for a row grows with the rows:** 164 ns with 40 million on 14 peers of one thread, and 428 and 515 here. We suspect that holders cannot keep all their sets, and scan again for later pages. That was not traced |
| disk | Parity alone is 1.4 times the data. Nothing was tried |

The older figures for default families and small appends, 1.04 and 1.64 of DuckDB's CPU, were of 10 and 6 million rows on a busy machine. With 50 million they are 0.55 and 0.73. No kernel changed in between, so that is no gain.

## All the figures of c486bddb

The targets here are those of that time. [Later runs](old-and-new-in-turn.md) replaced these in the manual.

Commit c486bddb. 28 peers of three threads and the load generator, on a virtual machine with 32 cores (AMD EPYC) and 128 GiB that ran nothing else. 100 million rows, 120,000 more a second, and 20,000 queries an hour.
Each run has 330 queries and not the benchmark's 2,000, so a class's p99 is its slowest query or the next. Runs with the same letter followed each other on one load. Each load has a new seed, and the runs of D share one for their questions.

| | dashboard | adhoc | heavy | the whole mix | acknowledgement | peers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| A, rough | 24, 125 | 35, 268 | 125, 382 | 30, **318** | 43, 178 | 9.1 |
| B, rough | 21, 106 | 36, 289 | 102, 434 | 26, **290** | 52, 189 | 9.4 |
| C, calm | 17, 54 | 18, 72 | 72, 321 | 18, 237 | 41, 90 | 8.7 |
| C, rough | 22, 101 | 43, 241 | 115, 624 | 28, **347** | 43, 213 | 9.0 |
| D, calm with hedges off | 18, 89 | 19, 101 | 59, 215 | 19, 192 | 41, 76 | 8.4 |
| D, calm | 17, 57 | 19, 55 | 66, 221 | 19, 200 | 40, 81 | 8.2 |
| D, calm after a restart with cold caches | 18, 423 | 26, 269 | 94, 1,243 | 22, 423 | 41, 136 | 8.8 |

No fault hit the catalog's leader. In the cold run the host may still have cached the virtual disk.

Week-long queries one at a time, on the rows of A and the same cores. Only Shardcount takes appends meanwhile. Each query's wait is a median of seven, and a class's is their geometric mean.

| | Shardcount | DuckDB 2.0.1 | ClickHouse 26.12 | against the faster | target |
| --- | --- | --- | --- | --- | --- |
| dashboard | 12.6 | 46.9 | 60.5 | 3.7 times as fast | 5 times, **missed** |
| adhoc | 22.4 | 20.5 | 39.2 | 1.09 times as long | no slower, **missed** |
| heavy | 92 | 119 | 158 | 1.3 times as fast | twice, **missed** |
| the slowest query | 186 | 389 | 279 | 1.5 times as fast | no slower, met |

A second pass of ours, with other parameters, took 5 to 14% longer. With another seed DuckDB took 95 for the heavy class, which would be level. Given tables of hourly totals, it takes 11.4 for dashboards.

| target | measured | |
| --- | --- | --- |
| no wrong answer, lost append or failed query | none, with every answer checked | met |
| a rough p99 within 1.25 times the calm one, or 100 ms | 47, 169 and 303 ms more by class, in C | met for dashboards, **missed** for adhoc and heavy |
| an acknowledgement's p99 of 250 ms calm and 1 s rough, and under 0.1% refused | at most 136 and 213, and 0.000% refused | met |
| no class waits longer with hedges, when calm | heavy took 12% longer at the median and 3% at the p99, with 8% more rows | met for two classes, **missed** for heavy in this one pair |
| a bulk load of 60,000 rows a second for each core | 133,000 to 140,000. Appends of about 65 rows took 13,000 to 17,000 | met |
| network bytes for a row of a week: 0.1 for dashboards, 0.7 for others | `worst_ports` 0.07 and other dashboards at most 0.005; `top_networks` 0.62 and the rest under 0.04 | met |
| 0.35 bytes of disk for a byte of CSV | 0.44 loaded, 0.51 to 0.53 after a rough run, and 0.62 for the small appends of the next section | **missed** |
| 20 MiB of private memory when idle | a mean of 63 to 70 and at most 141, ten seconds after the load had settled. Longer rests were not measured | **missed** |
| 256 MiB at most | 221 | met |

```sh
cargo build --locked --release --bin shardcount && pip install duckdb chdb
tools/one_machine.py target/release/shardcount cost engines singly rough --queries 330        # A
tools/one_machine.py target/release/shardcount unhedged calm cold --queries 330 --flag=--seed=$RANDOM    # D
```

### A row's cost

All peers' CPU for a row over DuckDB's, in the scans of [both mixes](../docs/benchmark.md#the-cost-of-a-row), with 28 peers on such a machine and no appends. The target, a geometric mean of 0.3 and no scan above DuckDB's, is **missed**.

| rows | geometric mean | scans above DuckDB's | the worst |
| --- | --- | --- | --- |
| the benchmark's 100 million | 0.53 | 7 of 28 | `small_packets` 3.1, `distinct_far` 2.5 |
| 50 million with default families, no index and no rollups | 0.55 | 9 of 32 | `distinct_far` 1.9, `worst_ports` 1.5 |
| 50 million from appends of about 65 | 0.73 | 12 of 28 | `small_packets` 3.2, `distinct_far` 2.2 |

A peer of several cores [cuts a scan into a task for each](#a-task-for-each-core), which shortens waits and costs CPU. A commit without that had 0.46 for the first mean, with another seed.

On a feed, thirty queries that nobody tuned for take 1.24 times DuckDB's CPU, and the worst 6.9. The targets of 1.0 and 2.5 are **missed**. That is version 4, with 19 million rows on 14 peers of a crowded machine ([the method](cliffs.md)).

A 95th percentile of 80 million sums takes 4.2 to 5.4 s on 14 peers of one thread, and the fullest peer has 224 MiB (`tools/billing.py`, three runs).
It takes 46 to 49 CPU-seconds to DuckDB's 34 to 36 on 32 threads, so the target of no more is **missed**. The tool's other five queries take 1.5 to 3.5 times DuckDB's CPU.

The first row is of c486bddb. The rest is of 5c79e6fa, which has the same code for scans. Every exact answer's integers equalled DuckDB's.
