# What a stripe costs a query

## The problem

A stripe with next to no rows cost a scan 50 to 170 µs and 300 to 700 bytes, and a dashboard 8 µs. A relay also held some hundreds of bytes for each stripe in the span, all at once. A year of a cell has 400,000.

14 peers, 6,000 stripes of 20 rows, so that every peer has all of them. CPU of all peers and bytes for each stripe, as means of three queries that repeat to about 15%:

| µs, bytes | dashboard | filter | top-k over two families | the same over 1,500 stripes |
| --- | --- | --- | --- | --- |
| before | 4.5, 14 | 69, 302 | 215, 556 | 129, 708 |
| ids as gaps, short reads not timed | 4.8, 14 | 66, 284 | 201, 528 | 125, 682 |

## Waves: kept

A relay takes 16,384 stripes at a time from its view, for the census and for the scan (`relay::sought`). A rollup is chosen and read once for all of them. That bounds what a round holds to some 10 MB, by computation. It was not measured at a year's size.
A later wave is never refused as new work. `Options::wave` lets tests and the simulation have several waves.

Cutting the span by time would have needed no new code, since retention already splits a round in parts. But it bounds nothing for a table without times, or with stripes that span months.

A step now counts each stripe as 128 rows when it asks whether it is small. Thousands of tiny stripes used to go ahead of all other work, in one piece.

## The census remembers: kept

All that a stripe under a rollup cost was that 14 members looked it up in their views and stores. A member now keeps the ids of the sealed fragments that it has found, and forgets them all when its store loses any, or after `recover`.
So the answer is what a full look would give. **Its gain was not measured,** and can be at most the dashboard's 4.5 µs. Asking the store by id alone would have been simpler, but would not see a fragment with another name than the catalog's.

## What was left then: the scans

Our guess was that names and look-ups were their cost. They are a sixth or less. The rest is a read for each lane of each slice, at about 2 µs each, and past 2,048 files a peer opens and parses each again for every step, which is the step from 125 to 200 µs.
For a full stripe, whose rows take a millisecond or more, that is a tenth or less, so it was left. The cures are in the store: one read for a small file's lanes, and a cache of descriptors that is weighed in bytes.

Gaps save a byte of each name here. They should save five in any cell but the first, whose ids are short anyway. Most of a name is its digest.

## Again, with folded stripes

14 peers with 20,000 stripes of 20 rows each, on three cores of a full machine. Both versions read the same files, and every answer was checked. CPU of all peers in µs for each stripe: the first query after a start, and the median of the next three.
The filter was asked before the last query, and warmed its caches.

| | dashboard | filter | keys and sums in two families |
| --- | --- | --- | --- |
| c29f7d28 | 53, 2.0 | 245, 117 | 308, 243 |
| with the four changes below | 23, 1.1 | 191, 41 | 89, 65 |

They were built together. Each one's part is from the profile before, of the root and one other peer.

- **The relay looked up every stripe of every task twice a second** ([a-relays-core.md](a-relays-core.md)). That was 29% of the last query, and 12% of the filter.
- **Copies of tiny files.** Opening, reading and parsing a file again was half of each scan. Once descriptors run short, a file of up to 3 KiB is kept in memory, within 40 MiB. Rot in such a file is then found by the scrub, or once the copy has gone.
  Keeping all tiny files would hide rot from queries where there is nothing to gain. **This does nothing for full stripes.** A peer with a year of those still opens each for every step, at about 10 µs.
- **One pass over the stripes.** Past one wave, a dashboard decoded each four times: to list them, for the census, to choose a rollup, and for the rest. The first pass now keeps the census's lists at a byte or two each, a sample by which to choose,
  and the times of each 128, by which the rest passes over what the rollup has. The census is one call for any span. The root's CPU fell from 21 to 10 ms.
- **A cold census** looks each stripe up once and not twice, and gives way after each 1,024.

A census by a digest of each volume would save the last pass. It was not built: that pass is about 150 ms for 300,000 stripes.

### Growth

`tools/growth.py` with 28 peers, on 12 cores that builds shared. Two runs from 4,000 to 40,000 stripes, as multiples of the CPU at 4,000. The aim is 1.25.

| a stripe | an append | idling | a status | of the last day: dashboard | filter | two families |
| --- | --- | --- | --- | --- | --- | --- |
| 0.90, 0.92 | **3.57**, 1.02 | **1.37, 1.66** | 0.98, 1.10 | 1.04, 0.77 | 0.78, 0.74 | 0.74, 0.63 |

- The 3.57 was one sample of 100 appends. Two more runs under a profiler did not repeat it, and its cause is unknown. The tool now takes five samples, and prints them all.
- **Idling misses the aim.** It went from 0.2% of a core to 0.27 and 0.37%. At 30,000 stripes a quarter of it was voters reading their catalog's files back, to see that nobody has changed them.
- Over all 40,000 stripes, with 140 peers, the first dashboard took 231 ms and later ones about 55. The filter took 696 and 420 ms, and the last query 779 and 877.
  **Twice that one took about 4 s.** Loads were probably being evened out then, as they were in a like run, and tasks fail when their stripes move. The tool now waits for that to end.
- A move of a folded stripe has every peer of the cell write its volume anew. Repair cost 14 ms of CPU for each fragment with 28 peers, and 86 with 140.

## 300,000 stripes

One run of `tools/growth.py` with commit f204f762: 140 peers on 20 cores, 20 minutes, and 31 GB in memory. Every answer was checked. The first wait over all stripes, and the later ones:

| | dashboard | filter | two families | the largest peer |
| --- | --- | --- | --- | --- |
| 30,000 | 74, 22 ms | 358, 180 ms | 305, 273 ms | 60 MiB |
| 300,000 | 459, 75 to 82 ms | 2.2, 1.3 to 1.4 s | 2.2, 1.9 to 2.0 s | 200 MiB |

That meets the targets of 1 and 5 s. **Its figures of CPU are void.** Idling read 38 times higher at 300,000, and the others are taken less idling, so they came out negative. Repair was not timed.

### What grew when idle

The tool took one sample of 10 s, soon after the last work. Longer series and a profile, at smaller sizes, showed two things:

- **Every 90 s each peer read all its lists of spent pieces.** There is one for each stripe whose pieces are still in the log's head, so tiny stripes leave thousands. With 16,000 stripes that was 0.1 s for each peer, or four times the rest of a sample that met it.
  They also explain why the run took 31 GB where we had reckoned 17. They are now read only after they or the segments have changed.
- **Each voter read its log, and any checkpoint under 4 MiB, every second.** It now does so only when the file's version has changed.

| CPU of all peers, ms a second | before | after both |
| --- | --- | --- |
| 28 peers, 2,000 and 20,000 stripes, from 103 to 193 s after the last work: the median of nine samples | 43, 60 | 37, 46 |
| their mean | 46, 86: **1.88 times** | 40, 70: **1.75 times** |
| 14 peers, 1,600 stripes for 3 minutes, and 16,000 from 153 to 463 s after the last work: the mean | not run | 38, 35: **0.93 times** |

The medians show the second change by itself. The mean stayed high for one sample of 257, so we took the longer series. It has bursts about 40 and 130 s after the last work, and none like them later: obsolete lists are presumably found in one look and deleted in the next.
That is the end of the appends' work, so the tool now waits 270 s before it samples. It has not been run since. These runs shared two busy cores, on which timing repair was useless.

In the runs of 28 peers, before and after, a lone append cost 0.95 and 0.98 times as much, and the last day's queries 0.70 to 1.19 times. But **a stripe from append to rollup cost 1.45 and 1.81 times as much, and a status 2.5 times.** Earlier runs had about 1 for both. That was not traced.

**The 38 times are not explained.** One look at the lists in the sample would give about 14 (computed, for a peer that idles at 0.07% of a core). Freeing full caches, or rebalancing that had just begun, may be the rest. The full size was not run again.
