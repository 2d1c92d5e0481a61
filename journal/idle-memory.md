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

The caches' budgets add up to over 200 MiB, and an append of 63 MiB needs over 100 more. Smaller budgets would slow every
ordinary query for a case that is rare. So a peer watches its own total (`shardcount/src/memory.rs`): above 256 MiB the
allocator purges at once, and above 384 MiB the caches of its own disk are emptied. They are also emptied after 20 to 40 s
without a query or a commit.

| peak of the receiving peer, MiB | 12 bodies of 12 MiB at once | 4 of 63 MiB |
| --- | --- | --- |
| before | 225 | 333 |
| watched | 172 | 193 |

These were taken when purging began at 144 MiB; [scanning.md](scanning.md) says why it was raised.
One run each, after different loads; in the second, two of the four waited over 10 s on a crowded machine and were refused. It
is a valve, not a proof: it looks ten times a second, and cannot take memory from a running query. After 6 million rows in small
appends and 50 s of rest, peers had 23 to 30 MiB and voters 35 to 44, with stripes still open. **That misses the 20**; those peers had also
taken the large bodies above. After 3 million rows, a third of them in small appends, they had 10 to 12 and 15 to 18, and fresh
ones 7 to 9. An idle peer's I/O thread takes 0.1% of a core, a voter's 0.3 to 0.4%, and the leader's 0.6 to 0.8%.
