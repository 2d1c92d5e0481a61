# Small zones by bitmaps, and a fourth look at the cost of a row

## The problem

[The last attempt](near-the-floor.md) left the scans at 0.48 of DuckDB's CPU, against a target of 0.3 with none above. On data from appends of 65 rows, which is what a fleet stores, it was 1.86.

**The target is still missed.** The changes here take a fifth off scans of small appends, and 2 to 4% off the others.

## How it was measured

14 peers of one thread on two cores, seed 23, warm caches, a window of 166 hours with ragged ends. *Before* is c29f7d28, and *after* is f0a1c5ce, which adds only this work.
The machine had 2 to 10 times as much work as cores, and no hardware counters. **One binary's mean varied by 1.6 times within a quarter of an hour.**
So both binaries ran at once, on copies of the same files, and each query was asked of them in turn. Their ratio over all scans then repeats to about 4%. One query's ratio is good to 15%.
Every answer equalled the old binary's, and every exact answer's integers equalled DuckDB's.

| all peers' CPU, ns a row: before, after | appends of 65 rows, 6 million rows | bulk, 30 million | default families, 10 million |
| --- | ---: | ---: | ---: |
| `top_subscribers` | 27, 22 | 12.1, 11.2; again 11.0, 11.3 | 30, 32 |
| `top_networks` | 64, 54 | 33, 26; again 31, 27 | 31, 30 |
| `top_destinations` | 45, 44 | 28, 26; again 24, 24 | 44, 42 |
| `one_subscriber` | 7.6, 5.1 | 1.6, 1.5 | 2.5, 2.5 |
| `one_switch` | 5.5, 5.2 | 1.5, 1.6 | 5.0, 4.4 |
| `loss_to_network` | 40, 26 | 5.6, 5.8 | 8.5, 8.6 |
| `five_minutes` | 46, 33 | 19, 18 | 21, 20 |
| `packets_by_app` | 57, 41 | 25, 22 | coded |
| `scanners` | 46, 30 | 22, 19 | 22, 20 |
| `distinct_far` | 237, 231 | 179, 209; again 195, 186 | 209, 204 |
| **after over before, as a geometric mean of all scans but `billing_region`** | **0.80** | **0.96** | **0.98** |
| over DuckDB's, which ran some minutes earlier | 2.06, 1.64 | 0.66, 0.63 | 1.06, 1.04 |

The last line has the machine's drift in it. `tools/row_cost.py`, which asks the two engines in turn, gave **0.56 for *after* on the bulk data, with 8 of 28 scans above DuckDB's**:
`billing_region` 2.9, `small_packets` 2.2, `distinct_far` 1.5, `worst_ports` 1.3, `top_networks` and `top_networks_hourly` 1.2, `five_minutes` and `packets_by_app` 1.1.
It is no step back from 0.48, which was on a third more rows of another seed, with DuckDB run at another time. That entry's own run of the tool gave 0.58.

The small appends are spread over a week, so each spans hours and has several zones, and far more of them lie across a window's end than in a real feed. A real feed should gain less. That was not measured.

## What was changed, and what each gains

The changes were not timed one by one. Each has its own functions, so the figures are shares of a profile (`perf record -e cpu-clock`), or come from the queries that only it touches.

### All of a stripe's zones at once

A zone at an edge was looked up, judged, and cleared from the bitmap by itself. That was 37% of `one_subscriber` on small appends.
Now the window is turned into minutes, and vectors compare all zones' offsets with it (`Spans::having`). That gives a bit for each zone.
To get a bit for each line, the *changes* between neighbouring zones are deposited on the zones' first lines, and a running XOR fills in the rest (`pack::Ranked::runs`). That takes about 20 instructions for 64 lines.

This is done only if the hours leave more than one zone in 32 to be visited. It is all of the gain of `one_subscriber`: 2.5 ns a row.

### A line's zone is a rank

The same bitmap of first lines, with a count before each word, tells any line's zone in one step. So where zones are short, each row finds the start that its time is stored from, with no loop over runs.
Reading times went from 8.5% of `loss_to_network` to about 4% of less.

An IPv6 address is found likewise, by its rank among its zone's. Before, every address of the zones was visited, selected or not. That was 9% of `scanners` on bulk data, which gained 13%.

### Smaller ones

| change | by itself |
| --- | --- |
| sums of up to 64 groups go to four copies of each cell, with no test for a carry | `packets_by_app`, whose three sums were 18% of it, gained 7 and 11% in two runs |
| set bits become places eight at a step (`pack::places`), and narrow values become bits through bytes | most of the 13 to 20% of `top_networks` on bulk data, we think, since little else there changed. With default families it showed only 2% |
| times are floored by a reciprocal, with no branch | flooring was probably the 8% loop in `active_by_day` on small appends. That query's gain went from 6% to 19% with this and the mended tests of zones |
| a column of addresses is named in fewer passes; NULLs are squeezed out by places; a filling sketch is sized once | nothing that we could tell from the noise |

They cost a bit and a half of memory for each line of a stripe that has many zones. Nothing stored or sent has changed.

## What was built and removed

**A cache of lanes that have been read, checked and inflated** (bba175c0). Copying and checking are 10 to 35% of every profile, so we expected a fifth or more. On the bulk data, with each query repeated, which flatters a cache:

| ns a row | none | 64 MiB a peer, in which a query's lanes all fit | 8 MiB |
| --- | ---: | ---: | ---: |
| `top_subscribers` | 9.0 | 8.1 | 9.4 |
| `top_networks` | 19.2 | 19.8 | 19.4 |
| `top_destinations` | 17.9 | 17.7 | 19.8 |
| `slow_flows` | 5.4 | 4.6 | 5.8 |
| `message_search` | 64 | 31 | 64 |
| `top_talkers` | 38 | 29 | 38 |
| mean of 23 scans | 8.05 | 7.04 | 7.98 |

So **even with no reading at all only 13% goes, and next to nothing of the heavy class.** Presumably much of the copy is the wait for memory, which then moves to the unpacking. A real holder's mix reads about 130 MB of lanes (computed), so it would gain less, for a quarter of its memory.
Only heaps gain much, since they need not be inflated. Mapping the files should do no better.

**An LZ4 decoder with copies of fixed length** (6ac7d8b4). `memmove` was 12% of `message_search`, and we blamed the library's long matches. With our decoder, inflating and copying were 34% of it, against 36%.

Tried alone on one core, in ns a row, as the least and the median of 11:

| | as it is | tried | |
| --- | --- | --- | --- |
| a screen's pools | 2.5, 4.0 | fetching ahead | 3.2, 5.0 |
| | | leaders fixed beforehand, so that a row only adds | 2.2, 3.3 |
| | | an array with a weight for each key | 2.9, 4.8 |
| 20 sketches | 3.4, 4.9 | one scalar loop | 3.0, 4.6 |
| | | all registers in one array, with fetching ahead or without | 2.9, 3.8 |

## Wrong guesses

- **That a byte for each test, and then one instruction for 32 bits, suits any test.** It takes 0.07 ns for a 32-bit value against 0.13 by shifts, but 0.47 against 0.11 for a word. For a zone's five comparisons the compiler moved each byte by itself,
  and `one_switch` got 15% slower. Now the width chooses the way, and a zone's comparisons are subtractions whose signs are joined.
- **That one second tells what idle peers take.** One run measured 0.26 of a core for the old binary and 0.08 for the new, in place of 0.03, and so showed no gain at all. That is probably the last entry's odd 0.81 too. The tool now takes the quietest of five seconds.

## What is left

0.3 needs nearly half of everything to go, and hardly any function has a fifth of its query. Faster loops will not do that. Fewer passes might:

| where | what we saw | what might help |
| --- | --- | --- |
| a screened top-k whose winners are not complete in the first round | with default families `top_subscribers` reads 18 bytes a row and takes 30 ns, against 5 and 11 where it is not screened. `top_talkers` reads 20 | keeping the filter's bitmap for the second round; not screening where a key has few rows |
| `top_networks` | both columns are unpacked twice, and the group numbers packed twice. The pools are 13% | numbering the leaders' rows from their pools, in order of weight |
| `distinct_far` | hash tables are 30%, and cutting pages over 10% | sets sorted by hash. Not begun |
| `small_packets` | a column travels, and `memmove` is 11% | fewer copies of a message |
| addresses | LZ4 is 5 to 11%, since a whole heap is inflated for any row | heaps in blocks, or stored codes. Both need a new stored form |
| `one_switch` on small appends | every zone's bounds are compared, several times in a task | keeping the bitmap of zones between a task's steps |

One pass for a filter and a sum, and one table for all of a holder's groups, were not tried.
