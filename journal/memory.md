# A peer's memory after a burst

**The problem.** An idle peer may have 20 MiB. A fresh one had 5 MiB, which looked like the end of the matter. But after 1.5
million rows and 28 queries, the median of 14 peers stayed at 75 MiB for as long as it was watched. The caches were the first
guess, and wrong: with purging made immediate, the same peers fell to 10 MiB. mimalloc returns freed pages only while it
allocates or frees large blocks, and an idle peer does neither.

| anonymous memory of the median peer, MiB | after the burst | 10 s later | 30 s later |
| --- | --- | --- | --- |
| mimalloc's defaults | 75 | 75 | 75 |
| `purge_delay` of 100 ms | 60 | 60 | 60 |
| `purge_delay` of 0 | 28 | 10 | 10 |
| defaults, and `collect(false)` every 3 s | 63 | 46 | 15 |

One run each, on a busy machine; the last row is from a slightly later build. We took the last. Purging at once makes every
scan fault its buffers in again; that cost was not measured, as the machine was too busy for timings. Transparent huge pages
are off in all four.

## Under the limit

The caches' budgets add up to over 200 MiB, and an append of 63 MiB needs over 100 more. So a peer watched its own total (d0e5dce):
near the limit the allocator purged at once, and beyond it the caches were emptied. That took the peak under four bodies of 63 MiB
from 333 to 193 MiB. It also made long runs collapse ([overload.md](overload.md)), and was removed.

What was the memory? A sampling profile of one peer in the main job, with 120 million rows, found 55 to 127 MiB alive while the
peer had 130 to 270. Of the live part, directories were 37 MiB and the partial results of running queries about 25. So half was the
allocator's: mimalloc keeps a heap for each thread, and compute threads come and go.

| 30 s of the main job, one run each | median peer, MiB | largest |
| --- | --- | --- |
| mimalloc, not watched | 231 | 280 |
| jemalloc, two arenas, pages kept for 3 s | 161 | 208 |

The 19 queries took the same CPU under both, within the noise. jemalloc also gives pages back from a thread of its own, so
nothing has to call it. It stays, with pages kept for 5 s. **Nothing enforces the 256 MiB now.** Short calm runs peak at about 160, short rough
ones near 300, and full rough ones at 382 to 513: see [the results](../docs/results.md).

Four bodies of 58 MiB at once take their peer to 294.

Caches of a peer's own disk are emptied after 20 to 40 s without a query or a commit. Fresh peers have 5 MiB. A minute after a run with
5 million rows the median had 16, and the largest 28. The median then took 0.14% of a core, and the busiest 1%.
