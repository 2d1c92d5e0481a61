# Earlier figures

The manual had these until [version 4 was measured](version-4-at-scale.md). Waits are in ms, as the median and the p99.

## The fleet

Commit c486bddb. 9,000 peers on 500 virtual machines of two cores (the analysts' has four), whose speeds differ twofold and whose network is a tunnel on those cores.
1.5 billion rows in 7,000 stripes, 120,000 more a second from 9,000 producers, and 20,000 queries an hour. In the rough run a machine was destroyed after 75 s, and the catalog's leader was killed after 175.

| | queries | dashboard | adhoc | heavy | the whole mix | acknowledgement |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 700 | 160, 620 | 187, 940 | 496, 1,524 | 187, 1,343 | 143, 295 |
| rough | 1,400 | 178, 803 | 208, 950 | 540, 1,406 | 208, **1,211** | 147, 342 |
| target for the rough p99 | | 250, **missed** | 1,000, met | 3,000, met | 1,000, **missed** | 1,000, met |

Every answer was checked. None was wrong, and no query failed or was refused. The machines were 27% busy. Most queries of over a second were heavy ones, and up to half of the slow rounds ended on three machines that lost much of their time to their hosts.

| | measured | target |
| --- | --- | --- |
| the rough p99 over the calm one | 1.30 for dashboards, 1.01 for adhoc and 0.92 for heavy queries | 1.25, **missed** by dashboards |
| a calm acknowledgement's p99 | 295 ms | 250, **missed** |
| attempts to append that were refused | under 0.001% | 0.1%, met |
| network bytes for each row of a week, calm | 0.014 for dashboards, but 0.33 for `worst_ports`. Others at most 0.49, but 0.74 for `top_networks` and 1.2 for `message_search` | 0.1 and 0.7, **missed** by those three |
| a peer's private memory | 15 MiB idle on average, and 86 at a voter; 202 at most | 20 idle, **missed** by voters; 256, met |
| bulk load | 9,700 rows a second for each core | 60,000, **missed** |
| disk bytes for a byte of CSV | 0.52 to 0.55 | 0.35, **missed** |

```sh
shardcount host --dir DIR --seed $SEED:7399 --machines 500 --peers 18 --listen 0.0.0.0 --drag --threads 1
bench="shardcount bench --cluster DIR --machines 500 --machine $NUMBER --meet $HUB:15000 --bystanders 1 --grace 15 --give-up 150"
$bench --rows 1500M --queries 0 --settle-limit 20
$bench --queries 1400 --settle-limit 3 --rough
```

**With 230,000 stripes the same cores do not carry that rate.** `--stripe-rows 2000` gave that many for 1.39 billion rows, on 8,982 peers. It also puts every peer into four groups, as a real week does. Both runs are calm, with all the appends, and no answer was wrong.

| queries an hour | queries | the whole mix | refused as overloaded | acknowledgement |
| --- | --- | --- | --- | --- |
| 20,000 | 300 | 3,537, 12,684 for those answered | **14** | 845, 8,662 |
| 10,000 | 150 | 614, 3,707 | none | 162, 1,083 |

Real switches would have nine times these cores, and 49 times the rows. Their rough p99 is [modelled](second-relay.md#deputies) at 1.4 s for version 4, against a target of 1 s. That is one run of a model that was fitted to faster machines than the cell's below.

## One cell

Commit 59cb423d, on 140 machines of one core (the analysts' has four). 140 peers, 1.14 billion rows loaded in bulk, 1,875 more a second, and 20,000 queries an hour. Each run is rough, and has 700 queries, or 1,000 at three times the rate.
Each began from a copy of the loaded disks with all peers just started, and waited for its mirrors. The peers logged each query's phases. Sets of machines differ twofold in speed, and this was a slow one.

| | seed | dashboard | adhoc | heavy | the whole mix | acknowledgement |
| --- | --- | --- | --- | --- | --- | --- |
| the usual rate | 11 | 168, 496 | 252, 952 | 551, 1,533 | 210, **1,147** | 131, 340 |
| | 12 | 173, 731 | 220, 1,069 | 509, 1,742 | 210, **1,367** | 134, 486 |
| target for the p99 | | 250, **missed** | 400, **missed** | 1,000, **missed** | 500, **missed** | 1,000, met |
| three times the rate | 14 | 270, 1,249 | 370, 7,438 | 941, 9,119 | 333, **7,131**; 750 is **missed** | 224, 745 |

Every answer was checked. None was wrong, and no query failed or was refused. At the usual rate the busiest machine was 60 to 64% busy, and the largest peer had 171 MiB of private memory.
A byte of CSV took 0.38 bytes of disk, and 0.22 more for mirrors. [The journal](where-the-time-goes.md) says where the time goes, and what gives way at six times the rate and under unforeseen queries.

On [another slow set](a-cell-with-mirrors.md), version 3 had p99s of 2,800, 10,368 and 10,689, where an earlier build of version 4 had 1,180 and 1,601. That build [once did not come to rest](../README.md#known-issues) after a start.
Bulk loads took 48,000 to 56,000 rows a second for each core, so 60,000 is **missed**. In the two latest, the largest peer had 241 and 791 MiB, so 256 is **missed**.

```sh
shardcount host --dir DIR --seed $SEED:7399 --machines 140 --peers 1 --listen 0.0.0.0 --drag --threads 1
bench="shardcount bench --cluster DIR --machines 140 --machine $NUMBER --meet $HUB:15000 --grace 20 --give-up 100"
$bench --rows 1140M --small-rows 2M --queries 0 --settle-limit 60
$bench --append-rate 1875 --producers 140 --queries 700 --settle-limit 120 --rough
```

## A seventh of the fleet

Commit 689f040b. Machines like the cell's, with nine peers on each: 1,260 in all. 210 million rows, 16,800 more a second, and 700 queries at 20,000 an hour.

| | dashboard | adhoc | heavy | the whole mix | acknowledgement |
| --- | --- | --- | --- | --- | --- |
| calm | 117, 398 | 122, 752 | 419, 1,462 | 132, 1,188 | 145, 366 |
| rough, in which one fault hit the catalog's leader | 124, 636 | 176, 974 | 354, 1,569 | 160, **1,073** | 151, 495 |
| target for the rough p99 | 250, **missed** | 1,000, met | 3,000, met | 1,000, **missed** | 1,000, met |

Every answer was checked. None was wrong, and nothing failed or was refused. The busiest machine, the catalog leader's, was 63 and 71% busy.
Three more targets are **missed**: a calm acknowledgement's 250 ms, the bulk load's 60,000 rows a second for each core (20,000), and 0.35 bytes of disk for a byte of CSV (0.65 to 0.77).

The commands are those above, with `--peers 9`, `--rows 210M --small-rows 1400k --settle-limit 40`, and `--append-rate 16800 --producers 1260`.

## 1,260 peers on 12 cores

Commit 689f040b, the default build. A seventh of the fleet, with 16,800 rows a second, on 12 cores of a virtual machine (AMD EPYC) that ran nothing else. Each run has a new seed, and 222 queries when calm and as many when rough.

| | calm: the whole mix | acknowledgement | rough: the whole mix | acknowledgement |
| --- | --- | --- | --- | --- |
| run 1 | 305, **1,381** | 151, 1,074 | 581, **1,616** | 150, 1,030 |
| run 2 | 286, **1,662** | 148, 1,054 | 467, **2,803** | 158, 1,422 |
| run 3 | 250, **2,075** | 145, 1,027 | 272, **2,083** | 146, 1,608 |
| target for the p99 | 1,000, **missed** | 250, **missed** | 1,000, **missed** | 1,000, **missed** |

Every query was answered rightly, and no attempt at one was refused. The peers took 8.4 to 8.8 cores. The journal [compares these runs with c29f7d28](cold-code.md#in-turn-on-a-quiet-machine), and has quicker ones with
`--features fixed-address` on another machine. There, the handshakes after a restart of all peers overloaded the cores for under 10 s.

```sh
taskset -c 0-11 tools/crowd.py target/release/shardcount calm rough --seconds 40 --seed $RANDOM
```

## A week's stripes on real peers

Commit f204f762. 140 peers on 20 cores, with files in memory and 20 rows in each stripe. Every answer was checked. Each query is over all stripes: its first wait, and then the later ones.

| | dashboard | adhoc | heavy | the largest peer |
| --- | --- | --- | --- | --- |
| 30,000 stripes | 74, 22 ms | 358, 180 ms | 305, 273 ms | 60 MiB |
| 300,000 stripes | 459, 75 to 82 ms | 2.2, 1.3 to 1.4 s | 2.2, 1.9 to 2.0 s | 200 MiB |
| target | 1 s, met | 5 s, met | 5 s, met | |

Between those sizes, the CPU of an append, of idling and of a query of the last day should grow by at most a quarter. That is **not shown**, since the run's figures of CPU were void.
From 2,000 to 20,000 stripes, a lone append and those queries did not grow. Idling was 1.75 times as high in the second and third minutes after the last append. In a run from 1,600 to 16,000 it was level from the fourth minute on.
[The journal](cost-of-a-stripe.md#300000-stripes) has the details.

```sh
tools/growth.py target/release/shardcount /dev/shm/growth --stripes 30000,300000 --peers 140    # 31 GB
```
