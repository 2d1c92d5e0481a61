# Directories that are unpacked as they are used

## The problem

A stripe of a [feed](feed-and-conditions.md) has a zone for every 40 rows. All 14 members keep its directory, and every step began by unpacking all of it and sorting its zones by hour.
For 250,000 rows that took 0.75 ms, where scanning a slice takes 0.1 to 1. The result took 110 to 150 kB, so a real peer's cache held about ten days, and longer queries paid that price for most stripes.
Late rows add a second cost: each end of a dashboard's window meets every stripe of the day after it.

All figures are from four cores of a machine with three to five times more work than cores, so CPU times repeat to about 15%. The crates with no loop over rows were built with `opt-level=1`.

## What a step needs

| step | needs |
| --- | --- |
| a stripe within the window | each zone's rows, for the padding; the first and the last snapshot |
| with a bound on the index | also that column's bounds, and where zones end |
| at an end of the window | also the minutes, and a way to find a dozen zones among thousands |
| strings on the heap | where that heap's zones end |

So `StoredDirectory::unpack` now unpacks only the rows, and adds up the snapshots while they are packed. Every other field is a `Lazy`, and tells the cache how much it has grown. No format changes.
A stripe is known to be within the window without its minutes: the relay has not marked it ragged, and the window is not of whole hours.

One real directory of 6,315 zones and 29.5 kB, from its bytes to the answer. Each figure is the least of 300 tries, and the ranges are of four such runs:

| µs | before | after |
| --- | --- | --- |
| the padding of a slice | 740 to 880 | **24 to 32** |
| the zones of one switch | 640 to 750 | 32 to 40 |
| the zones of one minute | 670 to 700 | 75 to 98 |
| the [strays](ends-of-a-window.md) | 640 to 750 | 78 to 100 |

The floor for the padding is about 1.5 ns a zone, or 10 µs: copying the bytes, decoding the rows and setting a bit for each.

14 peers with 20 million rows of a feed, in 80 stripes. All peers' CPU in ms, in three runs of each. "First" is just after a start, so it also opens files, takes the blocks' checksums and faults in memory.

| | first: before | after | later: before | after | kept for a fragment, kB |
| --- | --- | --- | --- | --- | --- |
| `one_switch` | 970 to 1,110 | 320 to 370 | 120 to 132 | 99 to 115 | 108, then 53 |
| `slow_flows` | 1,090 to 1,210 | 380 to 390 | 167 to 199 | 156 to 169 | 108, then 44 |
| an end of `totals` | 1,050 to 1,270 | 400 to 450 | 96 to 124 | 93 to 121 | 116, then 79 |

**A month, computed from those.** The cache now holds 40 to 47 days of a real peer's `traffic`. A miss adds some 40 µs with its read, to the 140 of `one_switch`, the 200 of `slow_flows` and over 500 of a top.
That is 1.3, 1.2 and under 1.1 times, where it was 7, 5 and 2.5. A read of few lines whose strays have been forgotten too pays 60 µs more. No month was loaded, and nothing was read from a cold disk.

Options that were not built:

- **A cache of the padding masks alone,** at 3.5 kB each. It would hold a year, and save those 40 µs. That was not worth a second path.
- **Reading each field from the file when it is first used.** It would save 30 kB of an entry, but every accessor could then fail.
- **Checking every field at once.** It doubles the time to open. The bytes have a checksum, so only lengths and rows are checked, and the other fields unpack to something harmless whatever they hold.

## Finding an end

The zones were kept by hour, and `Share::lines` guessed among three ways of visiting them. Comparing all zones' minutes at once needs no index, but reads 120 kB for a stripe of 15 minutes, in each of ten slices' steps.
So `ByTime` keeps the zones in buckets of minutes, by one counting sort. A share either judges the few zones near the times that matter, or compares all bounds at once. The periods and their guesses are gone.

**A wrong guess.** We took two shelves for enough, one for short zones and one for the rest. But the few appends with very many late rows join them into zones of up to a day, and two such zones made every search go back that far:
it judged 22 to 56 zones to find 2 to 4. That was a fifth of an end's CPU. Those zones now have a third shelf.

| the same 14 peers, warm, two runs each; CPU in ms | a ragged `totals` | on whole minutes |
| --- | --- | --- |
| before | 101, 98 | 17, 18 |
| two shelves, and [one look](#tasks-that-find-nothing) | 103, 106 | 17, 17 |
| three shelves, with the new scheduler and mirrors too | 93, 88 | 19, 17 |

Judging zones fell from 17% of the profile to 8%. **With real directories in one group, an end still costs five times a query on whole minutes:** 0.9 ms for each stripe, or 90 µs for a slice of one.
The profile is spread over scattered reads of zones, which we take for misses of the processor's caches, and over bitmaps as long as the stripe. The floor is the calls of ten tasks, about 10 ms for all 80 stripes (estimated).
The two rigs of this page were never combined, so the target of three times with a real week's stripes is **not shown.** Only fewer stripes, or late rows that lie together, would remove these visits.

## Tasks that find nothing

A cell of 140 peers with 40 homes, and a week of 96 stripes a day. The stripes have only 2,000 rows, but those of the day after the window's start have late rows near it as densely as real ones. No hedges.
All peers' CPU in ms, as medians of 25 queries in random order, in two runs of each. All three gave the same answers.

| | on whole minutes | `totals` | with no late row at its start | `bytes_by_hour` | `apps_in_region` |
| --- | --- | --- | --- | --- | --- |
| before | 74, 79 | 241, 234 | 198, 220 | 197, 194 | 225, 255 |
| lazy directories alone | 70, 80 | 262, 253 | 207, 210 | 201, 212 | 230, 237 |
| and one look | 72, 72 | **194, 188** | 159, 156 | 155, 170 | 183, 203 |

So ragged `totals` costs 2.7 times what it does on whole minutes there, where it cost 3.1. Its wait fell from 107 to 125 ms to 83.

A zone of one late row has it in the first slice, so three tasks in four have no row. Each still planned its steps, looked its fragments up three times, found its stripes in their volumes each time, and called itself for its lines.
Now a lead looks once (`Portion::find_here`), answers at once if it finds nothing, and otherwise goes on with what it found. Only a step that reads strings asks the volumes whether a stripe is heavy.
The volumes' share of the profile fell from 4.4% to 0.4%. The two changes were not timed apart.

**What is left is calls.** The profile is flat: the kernel has 22%, the allocator 13% and the runtime 12%. A ragged `totals` adds 140 pings, 99 batches, 85 trims and 44 folds to the 270 calls of one on whole minutes.

**Asking first which slices have rows** was weighed, and not built. One member of each group could say, and the relay would then send a quarter of the tasks. By the counts that saves another fifth, and adds a round trip to every dashboard.
Real stripes would gain less. The zones of many hours have about five rows, and every minute is within some. A stripe of 15 minutes has a dozen such zones, so half its slices need their times read for rows that nearly all fail.
The cure for that is at sealing: late rows in order of time.
