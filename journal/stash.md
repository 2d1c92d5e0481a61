# Keeping what a stand-in is sent

[Mirrors](mirrors.md) have since replaced the stash.

## The problem

Nearly all of the slowest 1% were the first queries to need a column of a holder that was out ([rebuilding.md](rebuilding.md)). Another
peer is slow every 30 s, so that happens again and again. A profile with every slice rebuilt showed 5.5 ns of CPU for each byte moved: half of it on
I/O threads, and only an eighth in unpacking and decoding. Moving the bytes is the cost.

| | |
| --- | --- |
| fewer copies in the transport | a byte is copied 14 times on its way. The profile put the gain at a quarter. Not built |
| partial sums at other members | the same bytes, over more threads. Only four slots may see a whole family, so each would still take in half. Not built |
| rebuild only the selected rows, and merge with what is kept | halves `top_subscribers`, and does nothing for a query with no filter. Not built |
| **keep the other nine slices too** | built (`rebuild/src/stash.rs`). They have been paid for, and they are just what the next holder's absence will need |

They are too large for memory, about 100 MB a peer, so they go to the disk. A disk would then hold two families of a row. So the files are
encrypted under a key that only the process has, which also serves as their checksum. A stripe's stand-in used to depend on the slice; now it does not.

## What it did

5e41171 with `--stash-mib` at 0 and at 1,024, in turn on each of three machines of 8 cores: 28 peers, 25 million rows, 3,000 more a second, rough,
1,300 queries, a seed for each machine. Every answer was right.

| | without | with |
| --- | --- | --- |
| queries that moved over 30 MB, `top_networks` aside | 12, 18, 14 | 3, 5, 5 |
| adhoc queries' network bytes a row | 0.22, 0.23, 0.19 | 0.08, 0.08, 0.10 |
| all queries' MB | 4,557, 4,340, 4,556 | 3,386, 3,108, 3,545 |
| p50, ms | 25, 27, 24 | 22, 26, 29 |
| **p99** | 240, 364, 244 | 278, 318, 312 |
| heavy p99 | 310, 547, 319 | 524, 644, 658 |
| the slowest query | 377, 629, 440 | 816, 989, 764 |
| disk bytes a CSV byte at the end | 0.56, 0.60, 0.56 | 0.74, 0.79, 0.75 |

**It does what it was built for, and the tail did not gain.** We had expected a p99 near the calm one. At this size a cold rebuild over loopback is
cheap, and the slowest queries are those that overlap other heavy ones. Why the very slowest doubled is not known. With the peers' directories in memory, a
cold query cost the same either way, so we suspect the writes.

## On a real network

026797d on 28 machines of one core, with 143 million rows, freezes and deaths, and no appends. Each pair has one seed, each run began with empty stashes, and every answer was right. Without, then with:

| queries | p50, ms | p99 | dashboard p99 | heavy p99 | network bytes a row |
| --- | --- | --- | --- | --- | --- |
| 300 | 158, 130 | 3,779, **4,734** | 1,704, 1,665 | 4,336, 7,814 | 0.35, 0.21 |
| 300 | 166, 110 | 3,441, **4,525** | 704, 545 | 5,264, 5,076 | 0.45, 0.27 |
| 1,300 | 148, 124 | 3,624, **2,781** | 1,044, 610 | 5,107, 5,126 | 0.37, 0.23 |

It loses the p99 of a short run, which we take to be a column's first rebuild, made dearer by the writing. It wins the median always, and the p99 of the one long run.

## The choice

It stays, on by default, since a cluster runs for long. **The evidence is thin:** that one pair, and this. At full size a cold rebuild is four times as large, and is bound by four I/O threads. There the code
before it (68faec8) and with it (f672039) had p99s of 1,046, 605 and 1,797 ms, and of 321, 408 and 428 ([results](results.md)). The old code's
slowest queries moved up to 1.8 GB, and adhoc queries' bytes fell by 60% or more, as above. But relief, a budget of memory and narrower lanes came between those
two commits as well.

Its price is certain: 0.11 to 0.14 of the CSV more on the disks at the end of those runs, in spite of narrower lanes, until 15 minutes after the last straggler.
Where rebuilds are small and the network is fast, `--stash-mib 0` may well be the better setting.
