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
- **The same appends at ten times the pace.** Chosen. A cell's busiest hour then brings 30,000 rows a second. `--feed-speed` allows more, and the report names the speed.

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

## The conditions

**Cold.** `drop_caches` takes root, and hits everything else on the machine. `bench` syncs each file of its peers and calls `posix_fadvise`. It refuses a cluster in tmpfs, where that would do nothing.

**Starved.** A control group takes root too. Stopping a peer for 90 ms in each 100 would give one with four threads 0.4 of a core, and would delay an idle one, which a quota does not.
So `bench` reads the peer's processor time every 2 ms, and stops it while it is in debt. Under heavy queries the starved peer took 10.0% of a core over 5 s, and the median peer 15%.

**Distant.** A `drag` file delays all that its peer receives, so a round trip is the sum of two peers' delays, whatever their zones. Delays of 0, 5 and 25 ms would give exactly 5 to 30 ms between zones, but 50 within
one. Delays of 3, 9 and 15 keep every pair within 6 to 30 ms. It is harsher than real zones, within which nothing is far, so it cannot show a gain from keeping work inside a zone. That takes a delay for each pair, in the peers or in the network.
