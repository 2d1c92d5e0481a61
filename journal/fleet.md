# On many machines

All of this was measured before the [scheduling](scheduling.md) was rebuilt. [nine-thousand.md](nine-thousand.md) has later runs of 9,000 peers.
With a later version, 1,260 peers on 35 machines failed half of their queries. [results.md](results.md) has that, and a cell of 140 machines.

**9,000 peers on 250 machines gave right answers, but missed the targets for waits by far.** They carried the benchmark's 120,000 rows a second if these came in a quarter as
many appends, and then about one query a second, where the benchmark asks 5.5. With all the appends, one query a second overloaded them.

The machines are virtual, with one core and 4 GiB each; the one that seats the analysts has four. Their speeds differ twofold, their host withheld a quarter of their time when they
were busy, and their network is a tunnel that runs on their own cores. Every figure is from one run, of far fewer queries than the benchmark's 2,000, so a "p99" is the slowest or
the second slowest. Every answer on 250 machines in what follows was checked, and none was wrong.

## 9,000 peers on 250 machines

The peers ran d12e88d with the changes of 49f527e, and held 1.5 billion rows, about 200 GB as CSV, in 7,000 stripes. [deploying.md](../docs/deploying.md) and [benchmark.md](../docs/benchmark.md) explain the
commands, and [results/250-machines](results/250-machines) has the reports.

```sh
shardcount host --dir DIR --seed $SEED:7399 --machines 250 --peers 36 --listen 0.0.0.0 --drag \
    --grace-seconds 30 --memory-mib 80 --stash-mib 64 --duty-niceness -8
bench="shardcount bench --cluster DIR --machines 250 --machine $NUMBER --meet $HUB:15000 --grace 20"
$bench --rows 1500M --load-window 60k --queries 0 --idle 10
$bench --one-at-a-time 2 --append-rate 0
$bench --queries 150 --rate 3600                              # all the appends
$bench --queries 100 --rate 3600 --period-ms 20000            # calm
$bench --queries 150 --rate 3600 --period-ms 20000 --rough --bystanders 1
$bench --queries 15 --rate 1200 --period-ms 20000 --lose peer --await-repair 150
```

| | measured | target | |
| --- | --- | --- | --- |
| forming, as one machine saw it | 28 s, and 17 s the second time | 120 s | met |
| an idle peer, on average | 0.06% of a core, 12 MiB | 0.2%, 20 MiB | met |
| the busiest and the largest, which are voters | 0.8%, 63 MiB | | **missed** |
| a peer's most memory | 116 MiB | 256 | met |
| bulk load | 272 s, which is 21,600 rows a second for each core; about 32,000 until the busiest switches were left | 60,000 | **missed** |
| small appends, from 2,000 senders and with no queries | 6,600 to 8,200 a second for 15 s, in 290 ms on average | ten times Larchmont's 1,800 | not shown: no more was offered |
| network bytes a row, by class, calm and rough | at most 0.03, 0.28, 1.4 | 0.1, 1, 4 | met |
| disk bytes a CSV byte | 0.44 loaded, 0.66 with the stashes | 0.35 | **missed** |
| repair of a peer | 36 s, 30 of them grace; it had 4 stripes | | |
| repair of a machine, in the rough run | not timed closely: under way after 85 s, and over when the next run began | | |

Waits in ms, as the median and the p99. "Failed" means unanswered 20 s after the last query was due.

| | queries | dashboard | adhoc | heavy | acknowledgement | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| target, rough | | 250 | 1,000 | 3,000 | 1,000 | |
| weeks, one at a time, no appends | 38 | 397, 778 | 541, 2,214 | 1,657, 3,506 | | 106 |
| the same, after dropping the page cache | 19 | 482, 861 | 832, 5,157 | 5,359, 6,125 | | 76 |
| one at a time, with 10 ms between three regions | 19 | 954, 2,156 | 885, 1,829 | 2,300, 3,601 | | |
| **calm:** one query a second, 900 appends | 100 | 631, 2,957 | 2,923, 5,820 | 4,672, 6,780 | 135, 478 | 102 |
| **rough,** with that load | 150 | 3,406, 74,709 | 11,865, 2 failed | 27,748, 1 failed | 236, 3,711 | 151 |
| calm, with all 3,600 appends a second | 150 | 85,513 | 89 failed in all | | 1,104, 17,552 | 206 |
| the same, with clients that bear 1 s of silence | 90 | 28,784 | 32 failed in all | | 683, 12,365 | 187 |

The rough run had 869 freezes, 360 slow disks or links, 42 deaths, and one machine destroyed after 110 s. None hit the catalog's leader. **Churn and mixed versions cost no answer its truth,
but stragglers are not beaten at this size:** the median is over six times the calm one. Each query starts from a root that may not yet have met its 64 relays, which a longer run would spare most.

**Overload** no longer stops appends ([how](crowded-machines.md)): 118,000 rows a second got through, with 0.3 to 0.5% of attempts refused. But it lasts as long as the load does, queries
get a quarter of what they ask, and hundreds of live peers are counted as down. We had blamed the clients' pings, and patient clients changed little. A sample of ten machines showed 4,000 stalls and
1,100 hedged appends a second, and one ordinary machine had time to spare. So we now suspect a minority of slow or busy machines, of which nearly every group has one. That is not confirmed.

**Small stripes.** The run with 300,000 was **not reached.** With `--stripe-rows 2500` the load slowed from 4 million rows a second to about one, appends waited 13 s, a few failed, and we stopped it
after 300 s, at 510 million rows in 84,000 stripes. Each stripe costs the catalog 14 reports, which we suspect; the founding voter's own thread took only a sixth of its core. Week-long queries over those stripes, one at a time, took
427, 452 and 1,667 ms at the median by class, and 2,189 at worst. That is what three times the rows take in 7,000 stripes.

**Not measured:** waits against the number of peers and of rows, under a load that all sizes can carry; and DuckDB on as many rows as fit one machine. On 100 million rows and 16 cores it needs
35 to 150 ms for these queries, so at 15 times the rows it would probably still match this fleet, or beat it. There is no projection yet, for want of those curves.

## 1,080 peers on 30 machines

This step has the same density, and is where the collapse was taken apart. Its earlier reports are in [results/30-machines](results/30-machines). With no appends, warm week-long queries took 130 to 290 ms
if they were dashboards or selective, and 360 to 1,900 if they scanned much (eb0d0de, unchecked). It carries its share of the appends and one or two queries a second only with waits of many seconds.

## 28 peers on 28 machines

100 million rows loaded at 86,000 to 96,000 a second for each core. With 120,000 rows a second from 9,000 producers and 20,000 queries an hour, calm,
the p99 was 7.8 s, and 14 to 57 s as the rows grew to 143 million. These answers were not checked.

**One machine set the pace.** It was 92 to 99% busy, and the average 60 to 75%. A peer that is short of CPU answers pings and has a quick disk, so nobody
took it for a straggler, and every scan waited for it. One that is far behind its fellows is [now passed over](slow-peers.md), which has been tried on one machine only.
