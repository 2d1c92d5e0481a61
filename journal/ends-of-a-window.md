# The ends of a window

## The problem

A rollup answers for a dashboard's whole buckets, and the stripes for its two ends. At 114 million rows on 14 peers the ends were 77 to 90% of a dashboard's CPU, and
all that a frozen peer added. We saw two causes. An hour of an append was sorted by the index before the time, so an end of half a minute read the whole hour. And one row in
a hundred is up to a day late, so an end meets a few rows in every stripe of the next day.

We expected that curing both would take most of that CPU away. **It took a tenth.**

## What was built

**Zones of minutes** (`layout/src/zoning.rs`). An hour is cut after each minute that brings 1,280 rows, and each part is sorted by the index as the hour was. In a real cell that is
every two minutes. An append of under 1,920 rows an hour is dealt exactly as before, so 65-row appends do not change. A directory always had minutes, so fragments keep their format.

At first every table got these zones. **That was a leak,** which `aggregate/tests/golden.rs` caught: the order decides a row's slice, so an append that was retried across the upgrade could have given a peer other families of the same rows.
We had read the exception for that in privacy.md as permission. The schema now says whether a table cuts its hours, and only new tables do.

**Strays** (`store/src/strays.rs`). The lines of the hours in which a stripe has under a 64th of its lines are kept in memory, a lane at a time, once a read has wanted some
of them. [cheap-dashboards.md](cheap-dashboards.md) had rejected a cache of their *blocks*. This keeps only their values, as the exceptions of a vector of zeros (`Packed::scatter`), so every scan reads them as they are.

**A cheaper small rebuild.** A request's bitmaps are encoded once and not eleven times. A member reads all its lanes in one go. The code is solved once for a batch. Rebuilt lines are scattered, where the whole lane
used to be packed again. Small replies are read and decoded on the I/O thread.

## What it gained

14 peers of one thread on two cores of an overloaded machine, 40 million rows, windows of 110 hours with random ends. Two clusters ran at once and were asked in turn. Each cell has all peers'
CPU in ms, as a median of 30 calm or 14 frozen queries, then MB read and MB sent. The two tables are separate runs, so compare within a row. They are from before work moved to the I/O thread.

| all of it | calm, before | after | one frozen, before | after |
| --- | --- | --- | --- | --- |
| `totals` | 60, 15.2, 0.06 | 54, 5.8, 0.05 | 189, 30.1, 2.66 | 133, 14.0, 0.54 |
| `bytes_by_hour` | 36, 7.0, 0.05 | 32, 2.5, 0.05 | 93, 14.1, 1.34 | 69, 6.0, 0.27 |
| `apps_in_region` | 52, 10.4, 0.18 | 46, 4.7, 0.05 | 149, 19.5, 1.75 | 115, 11.2, 0.58 |
| `rtt_percentiles` | 65, 10.8, 0.25 | 58, 4.3, 0.15 | 152, 20.4, 2.36 | 113, 9.2, 1.02 |
| `one_switch` | 77, 18.5, 0.06 | 64, 17.4, 0.03 | 163, 28.3, 1.43 | 170, 40.3, 2.84 |

| zones alone: f03f0682's code on both layouts | calm, before | after | one frozen, before | after |
| --- | --- | --- | --- | --- |
| `totals` | 63, 15.3, 0.06 | 62, 10.7, 0.05 | 216, 30.1, 2.66 | 178, 20.7, 0.41 |
| `apps_in_region` | 55, 10.1, 0.16 | 52, 7.9, 0.06 | 156, 19.7, 1.69 | 138, 15.4, 0.39 |
| `one_switch` | 78, 18.6, 0.06 | 78, 18.4, 0.03 | 164, 27.4, 1.27 | 135, 24.6, 0.41 |

- Zones leave the holders 48,748 rows of a `totals` where they had 513,799. They cut a frozen peer's bytes four to six times, and calm CPU by only 2 to 6%.
- Strays alone cut the bytes read by 30 to 45% on the old layout. Their CPU was not measured by itself: by subtraction it is about 7%, with the rest of the new code.
  With half the rows in 65-row appends they cut the reads by only 7 to 13%, and no gain in CPU showed. There a switch's append spans hours, which a real one does not.
- An hour had 1.7 blocks in each slice here, and has 5 in a real cell. Zones should gain more there. That was not measured.

**Why so little.** The cost is neither rows nor bytes. It is *visits*: some 60 stripes, times ten slices, times three steps, each with cold caches. The profile is flat. No function has over 3.3%, the kernel has 14%, and
bitmaps as long as a stripe, with their copying and encoding, about 14%. A rebuild multiplies the visits by ten.

**A trap.** Our script took the peers' idle CPU in their first second, when it is 0.55 of a core and not 0.035, and subtracted it. For half an hour that made the new layout look 45% slower.
It also flatters any figure that was taken just after a start.

## What it costs

- **`one_switch`:** nothing measurable, to our surprise. Bounds on the index now rule out hardly any zone. But a loader's switches are every 14th, so they ruled out little, and Bloom filters skip the stripes.
  `Share::lines` now goes by hours, and then clears the few zones that the index rules out. A table whose every append has every index value loses more: an equality reads the whole index column, where it read about a tenth (argued).
- **Disk:** none. Fragments took 1,969 MB against 1,968. Times are narrower, and we suppose that this pays for the padding and for less sorted switches.
- **Loading:** not measured on a quiet machine. One large sort has become a sort by minute and many small ones.
- **Privacy:** every member knows a row's time to within its zone, which is now minutes for a large append. It always was for a small one. Bounds on the index tell less than before.
- **Memory:** up to 12 MiB of strays, which make way for work and go when the peer is idle.

## Any ten replies for the ends: weighed, and not built

The aim was that a dashboard waits for nobody in particular. All figures here are counted, not measured.

An end is not linear, because each slice keeps other rows of a line. So somebody must have raw values: the holder, or one of the family's four parity slots.

| for one group and three families | messages | waits for |
| --- | --- | --- |
| tasks | about 50 | nearly all 14 |
| one parity slot decodes each family | about 57, and all the ends' symbols move | any ten, and those three |
| all four parity slots do, and the holders too | about 300 | any ten |

The second has no gain at a cell's size. Two or three stragglers are in a dozen groups, so nearly always one is a decoder. The third is six times the messages of every calm dashboard, to save two round trips when one is frozen.

So the ends stay tasks, and the *choice* of ten has no fixed timer. The first answers to the relay's pings say who is there, and a small round waits about one more round trip for the rest. A small rebuild then asks every member that is not
thought to be out, and decodes the first ten. It used to ask nine, and wait 20 ms if one of those had just frozen too.

`tools/frozen.py` on 12 cores, medians of 30:

| | calm | four just frozen |
| --- | --- | --- |
| before, two runs | 5.6, 7.2 ms | 34.2, 33.7 |
| with only the changes of this entry | 6.3 | 34.5 |
| with all changes to the relay too, two runs | 4.6, 5.9 | **6.7, 7.8** |

So this entry's work gained nothing there by itself. By the code, the 28 ms were the relay's: after a rebuild it asked all members for their count of bytes, and waited a timeout for the frozen ones.
[results.md](results.md) shows that the wait had once been 7.7 ms, and nothing noticed when it rose. On two shared cores the figures are 10 to 11 and 19 to 25 ms, since there the added CPU is added wait.

## What is left

- **Late rows in stripes of their own** is the one cure for the visits. The writer would split a large append, and one commit would name two stripes. It changes the catalog's commands, and was not built.
- A selection that is a list of runs, and not a bitmap as long as its stripe, would take perhaps a fifth off each visit.
- An hourly rollup still leaves half an hour of rows at each end, 3.4 million in a real cell. Reading the whole bucket and subtracting the nearer side would halve that.
- An open stripe's periods are worked out anew whenever it has grown.
