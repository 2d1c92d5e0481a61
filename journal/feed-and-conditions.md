# Loading as switches send, and three more conditions

## The problem

Nearly all figures up to 80fad5c5 come from bulk loads, whose stripes have 0.5% of padding. Switches send a few rows every 5 s, with
their errors apart. That gives 16% of padding in `traffic`, 240% in `errors`, and rows of most switches in every block. `bench` could not load
such rows, and had no cold, starved or distant run, nor a history beyond a week.

## How fast a feed may be sent

In real time, 100 million rows from 140 switches take 15 hours. Options:

- **Large appends that imitate small ones.** Zones and padding come from the appends' own sizes, so no client can do that. Not built.
- **The same appends, as fast as the cluster takes them.** Built first. On 14 peers, with one home, it gave the same stripes at 20 times the pace:
  padding and zones agreed within 0.3%. But writers draw a further lot for each stripe that their cell fills in 8 s (`append::deliver::draw`).
  So above 31,250 rows a second a cell with several homes fills stripes side by side, and each spans a longer time than a real one. That was read in the code, not measured.
- **The same appends at ten times the pace.** Chosen at first, and [replaced below](#as-fast-as-the-cores-allow). A cell's busiest hour then brings 30,000 rows a second. `--feed-speed` allows more, and the report names the speed.

28 peers of 80fad5c5 on four busy cores took 800,000 rows of seed 31, from 140 switches. The ledgers held the same 24,080 appends. The sealed stripes' directories had:

| | real time | ten times faster |
| --- | --- | --- |
| `traffic`, 3 stripes: rows | 250,151; 250,013; 250,025 | 250,102; 250,002; 250,014 |
| zones | 6,336; 6,293; 6,334 | 6,343; 6,280; 6,339 |
| padding, % | 16.0; 15.9; 16.1 | 16.0; 15.9; 16.1 |
| `errors`, 2 stripes of 4,096 appends: rows | 13,620; 13,564 | 13,610; 13,515 |
| zones | 4,286; 4,200 | 4,286; 4,199 |
| padding, % | 244; 240 | 245; 240 |
| bytes of all fragments | 47.7 million | 48.0 million |
| snapshots | 6,411 | 1,953 |
| seconds of the logs by which an append was overtaken: median, most | 0, 0.4 | 0.4, 4.6 |

So the order is the same up to one turn of 5 s, and more appends share a snapshot. With two processes of `bench`, and no limit on the speed, an append was overtaken by 14 s at most. Their meetings bound that at a minute.

**Not compared:** anything longer than seven minutes of logs, or larger than 28 peers. Stripes also close by age, and lots change every 15 minutes, both on the peers' clock. A
quicker feed meets those a tenth as often, so it leaves fewer stripes that are not full. Dividing `--stripe-seconds` by the speed should make up for that.

A feed at Larchmont's pace fills only the end of the history. Thinning it to fill a week would make every append smaller than a real one. So queries' ranges are drawn within the time that has rows.

## As fast as the cores allow

At ten times the pace, 100 million rows took an hour and a half, so nobody loaded them. Three things bounded the speed.

- **One append in flight for each switch.** A machine now has 512 open, which producers of no particular switch send in turn. On four busy cores, 14 peers of 80fad5c5 took 28,000 rows a second before, and 41,000 after (the first minute of one run each).
  An append can now be overtaken by two turns, and not one.
- **The peers' clock.** `bench` now starts the peers with `--stripe-seconds` divided by the speed, loads, and restarts them with the usual value. That needs a steady speed, so the default is a cautious one:
  300 appends a second for each core, where 370 to 440 were reached. It is at most 90, because an idle stripe closes after 10 s whatever that setting, and a home's turn must last as long.
  Pausing for those 10 s after each quarter of an hour of the logs would need no setting, but would not change the home. Not built.
- **Lots.** No setting stops a cell with several homes from filling stripes side by side. The writers' own `stripe_rows` would, but it also decides how many homes they use. So that difference stays, and the manual names it.

An append costs all peers 2.3 ms, so a feed's floor is about 14,000 rows a second for each core. Only fewer appends would be quicker, and those would give other zones.

The same 800,000 rows as above, into 80fad5c5. These are the full stripes' headers:

| | real time, from the table above | 28 peers, as fast as four cores could (14 times) |
| --- | --- | --- |
| `traffic`: zones; padding, % | 6,336, 6,293; 16.0, 15.9 | 6,407, 6,291; about 16.7, 16.0 |
| `errors`: zones | 4,286, 4,200 | 4,283, 4,205 |

That run had been told a speed of 90, and fell six times behind. It showed what that costs: besides two full stripes of each table it sealed four of 6 to 145 appends, since they aged six times too fast. `bench` says so when it happens.

With 14 peers and an age of 100 s of the logs, every stripe closes by the clock:

| appends in each stripe of `traffic` | | zones for an append | lines for an append |
| --- | --- | --- | --- |
| real time, `--stripe-seconds 100` | 2,858; 2,840; 2,835; 2,838 | 1.596 | 7.32 |
| five times faster, `--stripe-seconds 20` | 3,062; 3,098; 2,935; 2,945 | 1.596 | 7.32 |

The quick ones are 6% larger, since the detector looks at the ages only now and then. An age of 20 s is what the highest default speed gives.

**Not compared:** stripes side by side; a speed above 27, which four cores cannot reach; and several machines.

## The line to beat

80fad5c5 on a feed of 20 million rows with seed 1541367407: three hours of 140 switches. 14 peers of one thread on four cores of a machine that was three times overloaded, beside DuckDB 2.0.1 and ClickHouse 26.12.
The crates with no loop over rows were built with `opt-level=1`, which raises a query's fixed cost, and so the figures of `errors` most. One run of `tools/row_cost.py --clickhouse`, each figure a median of three. Every answer equalled DuckDB's.

**The 28 scans take 1.04 of DuckDB's CPU, at most 3.95, and 1.31 of the better engine's.** A byte of CSV takes 0.551 bytes of disk.

| query | ours, ns | DuckDB, ns | ClickHouse, ns | over DuckDB | network, B | read, B |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| totals | 1.92 | 6.98 | 21.55 | 0.28 | 0.00 | 0.15 |
| bytes_by_hour | 2.65 | 16.01 | 18.91 | 0.17 | 0.00 | 0.09 |
| apps_in_region | 3.21 | 13.42 | 6.93 | 0.24 | 0.00 | 0.74 |
| one_switch | 5.95 | 8.11 | 1.32 | 0.73 | 0.00 | 4.61 |
| busiest_switches | 3.03 | 13.10 | 13.12 | 0.23 | 0.02 | 0.61 |
| rtt_percentiles | 4.53 | 121.31 | 41.35 | 0.04 | 0.03 | 0.51 |
| duration_histogram | 1.47 | 20.46 | 14.68 | 0.07 | 0.00 | 0.07 |
| errors_by_day | 28.68 | 35.82 | 47.01 | 0.80 | 0.01 | 0.11 |
| worst_ports | 80.08 | 20.28 | 34.79 | 3.95 | 0.07 | 5.63 |
| weak_optics | 76.76 | 32.84 | 55.97 | 2.34 | 0.03 | 4.02 |
| message_search | 208.63 | 108.20 | 76.35 | 1.93 | 0.03 | 22.87 |
| top_subscribers | 11.70 | 20.60 | 23.42 | 0.57 | 0.01 | 5.59 |
| top_networks | 41.46 | 38.80 | 44.03 | 1.07 | 0.71 | 9.09 |
| top_destinations | 33.33 | 81.24 | 72.99 | 0.41 | 0.01 | 6.07 |
| one_subscriber | 5.74 | 8.33 | 9.69 | 0.69 | 0.00 | 5.20 |
| slow_flows | 9.32 | 11.69 | 27.68 | 0.80 | 0.00 | 9.14 |
| loss_to_network | 14.57 | 8.95 | 15.95 | 1.63 | 0.02 | 8.59 |
| subscribers_by_app | 16.35 | 12.68 | 37.25 | 1.29 | 0.08 | 3.26 |
| exact_p95 | 9.32 | 12.52 | 14.45 | 0.74 | 0.00 | 2.61 |
| packets_by_app | 30.30 | 23.97 | 35.46 | 1.26 | 1.53 | 8.08 |
| udp_by_vlan | 13.53 | 15.04 | 20.26 | 0.90 | 0.63 | 4.82 |
| subnet_apps | 8.58 | 13.30 | 31.19 | 0.65 | 0.01 | 6.00 |
| who_reached | 4.43 | 30.45 | 33.19 | 0.15 | 0.00 | 2.18 |
| subscriber_peers | 8.35 | 6.65 | 8.97 | 1.26 | 0.01 | 4.68 |
| five_minutes | 23.29 | 17.45 | 18.94 | 1.33 | 0.53 | 5.92 |
| small_packets | 28.13 | 8.76 | 18.58 | 3.21 | 2.14 | 4.66 |
| top_talkers | 61.62 | 15.77 | 38.09 | 3.91 | 0.60 | 13.58 |
| top_far_bytes | 70.53 | 193.55 | 152.67 | 0.36 | 0.61 | 15.24 |
| conversations | 126.01 | 441.92 | 251.45 | 0.29 | 4.31 | 29.19 |
| active_by_day | 27.04 | 23.69 | 25.94 | 1.14 | 0.17 | 4.49 |
| distinct_far | 249.35 | 170.55 | 67.70 | 1.46 | 2.28 | 4.83 |
| scanners | 21.09 | 39.71 | 43.32 | 0.53 | 0.09 | 8.93 |
| billing_region | 20.53 | 12.39 | 5.82 | 1.66 | 0.36 | 8.04 |
| billing_switch | 12.72 | 8.41 | 1.33 | 1.51 | 0.04 | 8.37 |
| top_networks_hourly | 81.15 | 44.10 | 54.12 | 1.84 | 2.77 | 19.24 |

## The conditions

**Cold.** `drop_caches` takes root, and hits everything else on the machine. `bench` syncs each file of its peers and calls `posix_fadvise`. It refuses a cluster in tmpfs, where that would do nothing.

**Starved.** A control group takes root too. Stopping a peer for 90 ms in each 100 would give one with four threads 0.4 of a core, and would delay an idle one, which a quota does not.
So `bench` reads the peer's processor time every 2 ms, and stops it while it is in debt. Under heavy queries the starved peer took 10.0% of a core over 5 s, and the median peer 15%.

**Distant.** A `drag` file delays all that its peer receives, so a round trip is the sum of two peers' delays, whatever their zones. Delays of 0, 5 and 25 ms would give exactly 5 to 30 ms between zones, but 50 within
one. Delays of 3, 9 and 15 keep every pair within 6 to 30 ms. It is harsher than real zones, within which nothing is far, so it cannot show a gain from keeping work inside a zone. That takes a delay for each pair, in the peers or in the network.
