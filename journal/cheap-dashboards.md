# A cheap dashboard in a real cell

## The problem

A cell of real density has 40 groups and 4,500 stripes a week. Each group had its own chain of each rollup, so a dashboard
made 560 reads and its relay decoded every key 40 times. Then the stripes answered for up to an hour at each end of the
window, and late rows put a few rows of that hour into every stripe of the next day.

All figures are CPU time of all peers, bytes and counts for one week-long query, as geometric means of 6 to 12. The machine was
shared and overloaded throughout, so waits say nothing, and CPU times repeat only to about 15%.

On 28 peers and 100 million rows, a dashboard cost 95 ms of CPU, of which 12 at its root. The profile is flat. At a holder, about half is
*visits*: opening one stripe's columns for a few rows, with some 5,000 reads of the page cache in all. At the root, socket calls are the most. With 140 peers and
over 3,000 stripes, going through the stripes and the chain is under 5% of the root's time, so that was left alone.

## One chain for a cell: kept

One home keeps a rollup's chain for the whole cell, and different rollups fall to different homes. 140 peers, 10 groups, 60 million rows, asked in turn:

| | for each group | for the cell |
| --- | ---: | ---: |
| reads of a rollup | 140 | 14 |
| CPU of the busiest peer, the relay: all eight dashboards | 23 ms | 18 ms |
| the same, `busiest_switches` | 57 ms | 31 ms |
| the same, `rtt_percentiles` | 31 ms | 20 ms |
| CPU of all peers | 261 ms | 249 ms |
| network bytes | 568 kB | 336 kB |
| rollups on disk | 98 MB | 29 MB |

A stripe can now move between homes and stay rolled up. A read names only the builds with cells in its window, and the earlier ones that brought keys.

What it took:
- **Ten members of every group.** Reading the rollup used to show that. The rollup's answer would be exact without them, but a query must fail if its stripes
  are out of reach. So ten members of each group must say that they hold them. Up to d777b3b ten answered pings were enough, and the table above was measured so.
  That did not see five members who came back with empty disks: the rollup answered, exactly, for stripes that were lost. The brief wants an error there.
- **No single peer or group may hold up a chain.** A builder passes over lost stripes. It goes on soon after ten members have stored a build. If the chain stands
  still for 5 s, the next member builds too, and whoever made the last build has the first turn at the next. With one
  of 14 peers 1.8 s away, 14 new rollups took 9 s and had taken 17; on three milder links they took 9 s either way.
- **Larger builds,** up to 16 million rows where rows share their cells, as one peer now does what 40 did. A build aims at 80,000 lines.
  One peer of 56 reached 215 MiB during a load, and 218 when builds aimed at 200,000. We did not find out what for.
- **Merges are bounded by what comes out.** Late rows make builds overlap by a day, so the sum of their lines is far too high a guess.

## Buckets of minutes: kept, for few keys

A rollup may be declared by minute. A member keeps the hours' and days' sums in memory, and folds to the widest bucket that the query
can use. 28 peers, 100 million rows, the same cluster with its rollups declared again:

| | keys | by hour: ms, reads, kB | shorter | ms, reads, kB | |
| --- | ---: | --- | --- | --- | --- |
| `totals` | 1 | 92, 5,350, 420 | minute | 76, 2,840, 168 | kept |
| `bytes_by_hour` | 1 | 64, 3,050, 234 | minute | 60, 2,230, 115 | kept |
| `duration_histogram` | 32 | 53, 3,190, 38 | minute | 48, 1,880, 38 | kept |
| `errors_by_day` | 4 | 28, 655, 15 | minute | 28, 560, 15 | kept: with 40 groups it saved 63% of the reads |
| `apps_in_region` | 480 | 83, 4,460, 191 | 10 minutes | 73, 3,800, 146 | lost |
| | | | minute | 326, 5,150, 119 | lost |
| `rtt_percentiles` | thousands | 94, 4,680, 319 | 10 minutes | 77, 3,510, 216 | lost |

The last two have their keys in another family than the time, so the time column must travel to build them. By 10 minutes they took 35 s to build
instead of 3, and 31 MB more. By minute, `traffic_by_app` took about 300 MB, where all six take 47, and no longer fitted its members' caches.
Those that were kept cost no disk to speak of, and rollups are under 1% of it.

A late row is often alone in its minute. So a rollup with short buckets is refused unless it leaves out a column of every family.

**A wrong guess.** We expected `totals` to fall by half. But zones are sorted by switch, so the time's holder still reads the whole edge hour
of every stripe, and the rows that are left lie in many blocks.

## Smaller things: kept

- The top of a rollup's keys took a second round of every task, only because the rollup's own reply was cut short. It is at the relay, so it is now whole.
  With 40 groups `busiest_switches` takes 400 tasks and not 800. On 28 peers the edges' tasks have too many keys, and it still takes two rounds.
- Open stripes whose zones span hours got a second set of tasks in each group. A few rows now share one.

## Weighed, and not built

- **Noting in which minutes each stripe has rows.** A full stripe has 2,500 late rows, 1.7 in each minute of the day before. So 82% of stripes have a row in any given minute.
- **Late rows in buckets of a second.** That would spare 97% of those visits, but nearly every cell would be one row, and the relay would gather rows.
- **Caching the blocks of late rows.** Reading them is 23% of a holder's time. It would be a second page cache, which helps only while edges repeat.

## What is left

A dashboard still gives every group ten tasks, and the time's holders visit every stripe of the day after an edge. By the relay's own guess that is 1.4 ms
a peer for each such edge in a real cell, so a round does without silent holders after 1 to 7 ms and not at once. The cure is in the layout:
each member could join the late zones of a day's stripes into one derived fragment, as sealing joins pieces, with no traffic. An edge would
then be about 150 stripes and not 750. `worst_ports` has no rollup, and is the costliest dashboard.
