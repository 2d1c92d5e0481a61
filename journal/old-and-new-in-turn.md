# Old and new versions, in turn

## One machine: 80fad5c5 and 79771a2e

Most figures of version 4's changes come from a machine that was doing much else. This compares it with version 3 on a virtual machine of 32 AMD EPYC cores and 128 GiB that ran nothing else.

### How

Both were built with `cargo build --locked --release`, and the new version's `bench` and tools drove both. Each loaded 28 peers once with 50 million rows in bulk (seed 731400), and once with a feed of 20 million (731401).
That is less than the benchmark's 100 million, so that all runs would fit into the time that we had.

Each run began from a copy of the loaded disks, eight seconds after all peers were up. The runs of the mix also waited up to 15 s for mirrors. The versions took turns, the old one first, and each pair had a new seed. No run was left out.

```sh
shardcount bench --cluster DIR/cluster.json --queries 300 --rough --seed $SEED --settle-limit 15 --grace 20 --give-up 100
```

### The main job

Waits are in ms, as the median and the p99. The mix's p99 is the fourth slowest of 300.

| rough | seed | dashboard | adhoc | heavy | the whole mix | the slowest query | acknowledgement | peers' cores | largest peer, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bulk, old | 731410 | 20, 82 | 25, 103 | 71, 422 | 23, **227** | 422 | 43, 200 | 8.3 | 158 |
| | 731420 | 19, 77 | 22, 259 | 62, 4,631 | 22, **216** | 4,631 | 53, 216 | 8.6 | 181 |
| | 731430 | 19, 108 | 26, 142 | 65, 234 | 23, **142** | 234 | 42, 119 | 7.4 | 147 |
| bulk, new | 731410 | 20, 92 | 25, 84 | 64, 556 | 22, **159** | 556 | 79, 200 | 7.6 | 192 |
| | 731420 | 20, 68 | 20, 74 | 67, 2,742 | 22, **109** | 2,742 | 86, 370 | 8.6 | 206 |
| | 731430 | 19, 86 | 21, 132 | 64, 134 | 21, **129** | 303 | 79, 167 | 7.1 | 174 |
| feed, old | 731411 | 19, 85 | 22, 93 | 55, 145 | 22, **111** | 145 | 44, 204 | 8.3 | 138 |
| | 731421 | 19, 78 | 26, 159 | 55, 364 | 22, **129** | 364 | 42, 120 | 7.7 | 185 |
| | 731431 | 16, 42 | 23, 262 | 46, 343 | 19, **121** | 343 | 41, 162 | 7.3 | 131 |
| feed, new | 731411 | 17, 83 | 17, 64 | 44, 97 | 19, **83** | 97 | 79, 244 | 7.7 | 191 |
| | 731421 | 17, 75 | 18, 77 | 48, 286 | 19, **96** | 286 | 79, 159 | 7.1 | 193 |
| the leader was hit | 731431 | 15, 39 | 16, 66 | 44, 85 | 17, **66** | 85 | 79, 244 | 7.2 | 175 |
| calm: bulk, new | 731410 | 17, 33 | 19, 59 | 47, 125 | 19, 94 | 125 | 79, 115 | 7.8 | 148 |

Every answer was checked. None was wrong, no query failed, and 0.000% of the attempts to append were refused. One approximate answer of the old version, with seed 731411, missed its probable bound by as little as [the check allows](../docs/benchmark.md#the-check).

**The new p99 is lower in all six pairs.** Its median went from 216 to 129 in bulk, and from 121 to 83 on the feed. The feed's ranges do not overlap. In bulk they do, so three runs show less there.

### What got worse, or stayed bad

| | old | new |
| --- | --- | --- |
| an acknowledgement's median, ms | 41 to 53 | **79 to 86** |
| bulk load, million rows a second | 3.9 | 3.4 |
| loading appends of about 65 rows, thousand rows a second | 490 | 340 |
| disk for a byte of CSV, loaded: bulk, feed | 0.47, 0.58 | 0.48, 0.62; and 0.23 more for mirrors |
| idle private memory just after the load, mean and most, MiB: bulk | 70, 152 | 74, 148 |
| the same for the feed, whose peers restart after the load | 29, 38 | 74, 166 |
| all peers' CPU while loading the feed, s | 857 | 719 |

The loads are single runs. The acknowledgement's rise fits the [rounds of 80 ms](small-appends-of-a-cell.md), but was not traced here.

- With seed 731420 one `subscribers_by_app` took 4.6 s in the old version and 2.7 s in the new. With 731410 the new version's slowest query was of that kind too. Neither was traced.
- The bulk load ended with all 4,770 mirrors kept. Yet eight seconds after each start from its copy, 130 to 279 were pending. The feed's copies had none pending. That was not traced.
- In the rough runs `message_search` moved up to 1.7 bytes for a row, and `top_networks` up to 0.84. The old version moved up to 6.7 and 1.4.

### Beside DuckDB and ClickHouse

Week-long queries one at a time, as `tools/one_machine.py` asks them in `engines`. [The manual](../docs/performance.md#one-machine) has the classes. The bulk cluster did not wait for its pending mirrors, and the cores waited 89 s for their host in that run and 21 s in the feed's.

| ms: ours, DuckDB's, ClickHouse's | bulk | feed |
| --- | --- | --- |
| `top_subscribers` | 62, 93, 135 | 34, 21, 36 |
| `top_networks` | 77, 47, 103 | 52, 26, 48 |
| `top_destinations` | 59, 149, 203 | 58, 74, 71 |
| `subscribers_by_app` | 43, 26, 119 | 38, 14, 38 |
| `exact_p95` | 30, 152, 145 | 17, 10, 23 |

On the bulk load, `bench` gave the new version's classes 15.3, 18.4 and 51.7 ms. The old version had 12.6, 17.5 and 55.9, in one run with other parameters while the host was quiet. So lone queries show no gain, and dashboards may have lost.

### A row's cost

All peers' CPU over DuckDB's, by `tools/row_cost.py`, in one run of each. Every answer agreed with DuckDB's. The cores waited 551 s for their host in the old version's bulk run and 131 s in the new one's, so those two columns are the least sure. In the feed's runs they waited under a second.

| both mixes | feed, old | feed, new | bulk, old | bulk, new |
| --- | ---: | ---: | ---: | ---: |
| **geometric mean** | 1.08 | **0.96** | 0.62 | **0.56** |
| `one_switch` | 0.98 | 0.79 | 0.57 | 0.55 |
| `worst_ports` | 2.84 | 2.22 | 0.93 | 0.96 |
| `weak_optics` | 2.08 | 1.60 | 0.97 | 0.91 |
| `message_search` | 1.96 | 2.07 | 0.73 | 0.78 |
| `top_subscribers` | 0.56 | 0.48 | 0.23 | 0.23 |
| `top_networks` | 1.55 | 1.27 | 1.51 | 1.06 |
| `top_destinations` | 0.40 | 0.38 | 0.32 | 0.24 |
| `one_subscriber` | 0.84 | 0.75 | 0.58 | 0.49 |
| `slow_flows` | 0.98 | 0.78 | 0.93 | 0.65 |
| `loss_to_network` | 1.92 | 2.01 | 1.25 | 0.94 |
| `subscribers_by_app` | 1.58 | 1.54 | 1.13 | 0.95 |
| `exact_p95` | 0.85 | 0.68 | 0.75 | 0.58 |
| `packets_by_app` | 1.41 | 1.37 | 1.43 | 1.15 |
| `udp_by_vlan` | 1.02 | 0.89 | 0.95 | 0.74 |
| `subnet_apps` | 0.77 | 0.64 | 0.10 | 0.10 |
| `who_reached` | 0.13 | 0.11 | 0.08 | 0.09 |
| `subscriber_peers` | 1.08 | 0.98 | 0.81 | 0.69 |
| `five_minutes` | 1.25 | 1.10 | 1.36 | 1.08 |
| `small_packets` | 3.16 | 2.69 | 3.06 | 2.65 |
| `top_talkers` | 3.10 | 2.99 | 0.22 | 0.26 |
| `top_far_bytes` | 0.43 | 0.39 | 0.30 | 0.28 |
| `conversations` | 0.36 | 0.36 | 0.22 | 0.29 |
| `active_by_day` | 1.07 | 1.07 | 0.30 | 0.27 |
| `distinct_far` | 1.84 | 2.05 | 1.52 | 1.63 |
| `scanners` | 0.58 | 0.47 | 0.24 | 0.21 |
| `billing_region` | 1.64 | 1.29 | 1.37 | 1.42 |
| `billing_switch` | 1.39 | 1.03 | 0.68 | 0.66 |
| `top_networks_hourly` | 1.49 | 1.36 | 1.35 | 1.04 |

The fourth set was the last that nobody had tuned for, but [its worst queries have since been mended](scans-of-a-feed.md). No fifth set was written, so the target for untuned queries is not fairly judged here.

| the fourth set, on the feed | old | new |
| --- | ---: | ---: |
| **geometric mean** | 1.86 | **1.04** |
| `resolvers` | 1.28 | 1.21 |
| `hosts_by_vlan` | 1.16 | 1.16 |
| `network_hoppers` | 4.26 | 2.34 |
| `ssh_targets` | 0.69 | 0.55 |
| `quarter_hours` | 1.22 | 1.15 |
| `eighths` | 3.28 | 0.24 |
| `family_of_apps` | 8.83 | 0.72 |
| `ipv6_blocks` | 2.22 | 0.69 |
| `broadcasts` | 2.57 | 0.89 |
| `documentation_range` | 11.21 | 1.85 |
| `anonymised` | 20.67 | 2.11 |
| `logins` | 2.21 | 1.93 |
| `counters` | 2.97 | 1.71 |
| `fading` | 3.15 | 2.13 |
| `acknowledgements` | 1.59 | 1.29 |
| `throughput` | 1.44 | 1.43 |
| `packet_means` | 1.02 | 1.08 |
| `mail_or_relay` | 1.36 | 0.58 |
| `quic_share` | 1.84 | 1.75 |
| `mice_and_elephants` | 0.61 | 0.61 |
| `labels_of_apps` | 0.89 | 0.71 |
| `last_seen` | 2.25 | 2.10 |
| `rtt_bands` | 1.27 | 0.97 |
| `tail_of_networks` | 1.29 | 1.28 |
| `usage_percentiles` | 0.40 | 0.42 |
| `busiest_minutes` | 2.69 | 2.42 |
| `pairs_of_networks` | 0.62 | 0.52 |
| `without_giants` | 0.46 | 0.43 |
| `slowest_of_apps` | 6.21 | 1.55 |
| `spread_of_sizes` | 1.25 | 0.75 |

## 1,260 peers on 12 cores: f03f0682 and 580c9efb

### Why

Most figures of the changes since f03f0682 come from a machine that was doing much else. This compares the two versions on one that ran nothing else, at the load of a seventh of the fleet.

### Method

A virtual machine with 32 AMD EPYC cores and 128 GiB, of which the run had 12. Each version was built with `cargo build --locked --release`, and ran its own `bench`. They took turns, the old one first,
and each pair had a new seed: 58311, 58312 and 58313. There were no faults, and no run was left out.

```sh
ulimit -n "$(ulimit -Hn)"
taskset -c 0-11 shardcount bench --peers 1260 --rows 21M --small-rows 100k --append-rate 16800 --producers 1260 \
    --duration 45 --grace 20 --give-up 150 --settle-limit 30 --seed $SEED \
    -- --stripe-rows 25000 --scrub-seconds 86400 --grace-seconds 30 --stash-mib 1
```

### Results

Each cell has the three runs in order. Waits are in ms.

| | f03f0682 | 580c9efb |
| --- | --- | --- |
| queries asked, of 250 | 173, 178, 233 | 250, 250, 250 |
| answered | 25, 29, 83 | 250, 250, 250 |
| failed | 148, 149, 150 | 0, 0, 0 |
| wrong | 0, 0, 0 | 0, 0, 0 |
| median of those answered | 10,825, 9,864, 10,469 | 654, 389, 277 |
| p99 of all | none: most failed | 2,191, 1,570, 1,367 |
| queries' attempts refused, % | 0, 0, 0.6 | 2.9, 0.6, 0 |
| rows appended a second, of 16,800 | 2,165, 1,083, 1,284 | 16,738, 16,804, 16,745 |
| appends' attempts refused, % | 41, 36, 58 | 0, 0, 0 |
| acknowledgement, median | 416, 102, 113 | 324, 189, 149 |
| acknowledgement, p99 | 70,516, never, never | 1,984, 1,162, 1,322 |
| cores that the peers took | 10.8, 11.1, 11.0 | 9.3, 9.0, 8.5 |
| a peer's private memory in the timed part, mean, MiB | 23, 28, 30 | 17, 17, 17 |
| the most of any peer | 116, 348, 540 | 74, 89, 93 |
| disk bytes for each byte of CSV | 1.97, 2.06, 2.02 | 1.64, 1.65, 1.64 |
| small appends while loading, thousand rows a second | 40, 41, 46 | 74, 75, 86 |

The old version collapses in every run: about 1,000 stripes are reported degraded some ten seconds in, though no peer was touched. The new one answers everything and keeps up with the appends.
It loaded 155, 161 and 191 thousand rows a second in bulk.

### What this does not show

- **The targets are still missed here:** 1 s for the fleet's p99, and 250 ms for a calm acknowledgement's. Each peer has a hundredth of a core, and the 12 are three quarters busy.
- The waits of each class, and the old version's bulk load, were lost: only the end of each report was kept.
- Both versions got quicker from run to run, and the machine's host held its cores back most in the first pair. With 250 queries, a p99 is the third slowest.
- The disk figure is for 17,000 rows on each peer, and says nothing of a full one.
- Nothing was frozen or killed, and everything went over loopback.
