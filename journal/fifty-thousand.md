# What breaks first at 50,000 peers and a million rows a second

All of this is computed, from figures of 9,000 peers in [votes-in-turn.md](votes-in-turn.md), [budget-of-moves.md](budget-of-moves.md) and [catalog-overload.md](catalog-overload.md). Nothing of that size was run.

There are 357 cells, each with 2,800 rows a second where today's have 1,876. If each switch appends as often as now, there are 20,000 commits a second. A lot no longer fits one stripe of `traffic`, so a cell makes 288 stripes a day, and 13 months are 41 million.

**A cell hardly changes.** Its scans, disks and repairs grow by half. What breaks is what all cells share.

| in order | when | the figure | the cure |
| --- | --- | --- | --- |
| 1. A voter's memory, by open appends | in the first quarter of an hour | Up to 18 million of 12 bytes are 206 MiB. Loose stripes add 37, the peers 17, and the process and log over 50 | Smaller stripes would bring the next row forward. So open stripes must leave the central log: a log for each cell |
| 2. A voter's memory, by old stripes | 45 MiB more each month | 11 bytes a stripe and 0.44 MiB a cell are 590 MiB after 13 months | Old volumes on disk, or in the cell's own log |
| 3. The leader's link | at once, below 1 Gbit/s | 20,000 commits of 55 bytes to 12 voters are 106 Mbit/s, and the cells' feeds come on top. A returning voter fetches 600 MiB, so it misses its 10 s even at 1 Gbit/s | The same |
| 4. The leader's core | at the first burst | The catalog has taken 40,000 commits a second on a server's core, so a switch has no room to catch up after a pause | The same, or appends half as often |
| 5. The p99 of a query | at once, by degrees | It waits for the slowest of 357 cells, so it is a cell's 99.997th percentile, where it was the 99.98th. The root gets 5.6 times the replies | A level of merging between the root and the relays |
| 6. Storms | in the first year | With 14,286 groups, some group has five out in 0.3% of storms that take 1% of the peers, and in 43% of those that take 3% | Fewer groups a peer, or more parity |
| 7. A zone's repair | at the first outage of over four hours | A cell may begin 6 moves a second, so its 83,000 take four hours, where the disks would need one and a half | Moving a pile without unfolding it, or the cell's own log |

A voter would write 260 GB on the day of its turn. The mean switch still writes 0.07 GB a day, since it votes one day in ten years. Each peer's view would list all peers in 17 MiB, which fits.

So the first four have one cause, and the central log holds to about 12,000 peers with 13 months in 256 MiB. With 1.5 GiB, a server's core and 10 Gbit/s for each of 13 voters, it would hold 50,000. But any peer may get a vote, and nothing keeps votes on such machines.
