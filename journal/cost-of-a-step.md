# What a step costs in a large stripe

## The problem

[Larger stripes](fewer-stripes.md) made no query cheaper. A stripe of a feed has 2 million rows, in 231,000 lines and 51,000 zones, of which 18,000 are single late rows.
We suspected the bitmaps, of 29 kB each, and other things that a step made for the whole stripe.

All figures are from 14 peers of one thread on four cores, with 10 million rows of a feed in five such stripes. The machine had three to seven times more work than cores.
The crates with no loop over rows were built with `opt-level=1`.

## Where the time went

Percent of all peers' samples:

| | zones and bitmaps | read, check | unpack | text | group | kernel, calls, allocator, copies |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a ragged `totals` | 20 | 0 | 3 | 1 | 3 | 73 |
| a ragged `apps_in_region` | 26 | 0 | 4 | 1 | 3 | 66 |
| `one_switch` | 6 | 15 | 12 | 1 | 3 | 63 |
| `slow_flows` | 4 | 21 | 27 | 1 | 2 | 45 |
| `top_networks` | 2 | 5 | 20 | 1 | 22 | 50 |
| `top_talkers` | 6 | 7 | 12 | 17 | 20 | 38 |
| `active_by_day` | 14 | 4 | 13 | 0 | 19 | 50 |
| `weak_optics` | 2 | 2 | 9 | 2 | 6 | 79 |

The last column also has inlined loops that no name tells apart. **So the suspicion was right for the ends of a window, and wrong for scans.** A scan pays for its lanes, its groups and its calls.
The worst case was outside both mixes: sums by hour that no rollup serves took 42 ns a row, nearly all of it for late rows' zones.

## What was built

No format or message changed.

1. **A selection may hold only the blocks that it has lines in** (`pack::selection::held`). So do the batches of a scan, the lines at an end, and what arrives as a few gaps.
   Its bytes on the wire depend only on its lines, since both ends of a call take their digest. A list of lines was the other option, but every kernel takes a block's words.
2. **Zones of one row have a shelf of their own,** which nine slices in ten pass over. The others' fields are fetched together before any is judged, so their cache misses overlap.
3. **Sums by hour choose their zones by bitmaps.** Each task had judged all 51,000 to find the 20 that lie across hours.
4. **An open stripe's directory is shared** with a reader that names all of it, and not copied. Its zones are no longer sorted by time for each query.
5. **A row's time gets its zone's start in one pass,** where it took four.
6. **A few strings are read from the blocks of their zones,** and a heap only if one of them is on it. A heap that is stored as text is still inflated whole.
7. **A coded sum takes the total of a lane, and subtracts the late rows** to get the usual hour's. It had summed 36,000 runs, and looked up each one's hour in a tree.

## What each gains

Two copies of the cluster ran at once, and were asked in turn. Runs one after the other had differed by 25%, which hid everything. Each figure is new CPU over old. All answers were equal.

| | 1 to 4 | 5 and 6, and the total of 7 | all, in three runs; then old and new ms |
| --- | ---: | ---: | --- |
| a ragged `totals` | 0.82 | | 0.92, 0.80, 0.78; 39, 31 |
| a ragged `apps_in_region` | 0.74 | | 0.74, 0.65, 0.62; 40, 29 |
| `totals` on whole hours | 0.85 | | 0.88, 0.89, 1.01; 17, 16 |
| sums by hour, with no rollup | 0.80 | 0.88 | 0.51, 0.53, 0.56; 492, 258 |
| `active_by_day` | 0.99 | 0.78 | 0.81, 0.81, 0.81; 312, 252 |
| one subscriber's far ends | 0.99 | 0.87 | 0.84, 0.78, 0.84; and 35 MB read, from 72 |
| 17 queries of both mixes | 0.99 | | 0.94, in one run, from 0.79 to 1.12 |

The first two columns are one run each, and 1 to 4 were not timed apart. The last column's program also had other changes to the relay and the kernels, which the row of whole hours shows to be worth up to a tenth of a small query.

**An open stripe** of 1.3 million rows in 20,160 appends, with one more append before each query. All peers' CPU in ms, as medians of 21, in two alternating runs of each:

| | before | after |
| --- | --- | --- |
| `totals` | 81, 85 | 68, 64 |
| `bytes_by_hour` | 88, 86 | 64, 61 |
| `apps_in_region` | 57, 55 | 48, 44 |
| `rtt_percentiles` | 72, 70 | 64, 59 |
| `duration_histogram` | 53, 47 | 46, 42 |

Over sealed stripes a ragged dashboard takes 25 to 30. So an open one still adds 15 to 40 ms, where it added 15 to 50.

## What stands in the way

- **The mixes stay near DuckDB's CPU,** and the target is half. Zones and bitmaps were 2 to 6% of most scans, so nothing more is to be had from them. A lane decodes at 0.7 ns a value.
  [Sealing differently](sealing-small-appends.md#measured-on-large-stripes) would gain about a tenth. At this size every query also pays 15 to 25 ms for its calls, which is half of a query of `errors`.
- **A ragged dashboard costs twice one on whole hours here, with five stripes at its end.** A real day has 96. Four more stripes added 2 to 3 ms each to `totals`, against 3 to 4 before, but that includes the tasks that they give rows to.
  So the target of three times is **not met** for a week, by that estimate. Zones and bitmaps are now 5% of its profile, and the rest is flat: calls, and the kernel. Only fewer visits would help.
- **An open stripe has no rollup,** so a dashboard scans it, and each lane that it reads is copied once. The profile is flat. Rollups of its prefix are the cure, and were not built.
