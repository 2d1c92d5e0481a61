# Rebuilding a slice

## The problem

When a holder is dead or frozen, non-linear work needs its slice from ten other members. That is on the path of the
slowest queries, moves ten times the data, and must show nobody a family that they are blind to.

## Decoding a family, or a ring

- **Decoding.** One of the family's parity slots asks ten members at once for their packed lanes, and decodes.
- **A ring.** Ten members each add their weighted symbols to a sum that starts as the stand-in's random mask. Nobody sees
  another slice, so any peer may stand in. But masked sums do not compress, and the hops are in sequence.

`cargo run --release --example rebuilding`: one slice of 20 stripes of 250,000 rows (500,000 values of 20 bits), 16
peers in one process, TLS on loopback, the machine shared with compilers. Ranges are over four or five runs; the last
column is one run.

| | decoding | ring | ring with 128-bit words, a stripe at a time (12fbf26) |
| --- | --- | --- | --- |
| holder dead, all rows | 15 to 38 ms | 51 to 144 ms | 268 ms |
| bytes a row | 23.3 | 110 | 480 |
| holder dead, 1% of the rows | 4 to 11 ms | 51 to 104 ms | 195 ms |
| bytes a selected row | 35 | 149 | 519 |
| holder has just frozen, all rows | 47 to 64 ms | 168 to 316 ms | 386 ms |
| the same question again | 0.1 ms | 0.1 ms | 0.1 ms |

Fetching from a live holder takes 2 to 10 ms and 2.5 bytes a row. About 30 ms of the frozen case is noticing the stall.

Decoding wins everywhere, and a frozen member breaks a ring's lap where it only delays one of a decoder's calls. So the
ring is kept just for tables of two families, where decoding would complete records. A *tree* of unmasked partial sums
was not built: its inner peers see raw leaves, so it would need the same masks.

The ring's first form spent 16 bytes on every symbol of every lane that the type allowed, NULL flags included. Words are
now as wide as the type needs. They could be far narrower if members said how wide their values are, but for a lone row
that tells the stand-in something about a slice that it may not see.

## Asking ten, not thirteen

Asking every survivor costs 30% more bytes, just when the group is short of a member. So ten are asked, and another
whenever one fails, lacks a stripe, or stalls. A slow disk answers pings, so once half have replied, the rest get as long
again (20 ms at least) before spares are asked. A hedged call is never abandoned for a stall alone, as it may be the tenth.
With nobody left to ask, silent members get one second, and then the read fails. This was not measured against asking all.

Each stripe is decoded from its own ten. Four members that each lack *different* stripes would otherwise, with one more
loss, leave no ten that have everything.

## Only what is needed

A filter of three conjuncts in one family had all three columns rebuilt whole: 305 MB for one cold `slow_flows`. A stand-in now
takes a conjunct at a time, and rebuilds the next column only for the rows that are left (cecbe5d). In the same 60 s of rough
load, week-long `slow_flows` went from 1.04 to 0.80 bytes a row. That is less than hoped, as few-row results are not kept.

The first query to need a column of a frozen holder pays for all of it, and such queries are most of the slowest 1%. Stand-ins
could rebuild the popular columns as soon as a holder stalls. That was designed and dropped: it moves raw values that no job
has asked for, which invariant 2 forbids.

## Like replies

Each stripe's part of a reply has a stamp: the group, the slot that the stored fragment says it is, and a digest of the
request and of the version that the store served. The asker works out the same from the catalog's name, and the content
can be reached only through that comparison. A test replays a reply for another stripe of the same shape. With the
comparison removed, it decodes to plausible wrong numbers with no error.

## The cache

Whole rebuilt columns are kept, 48 MiB of them, for a minute after their last use, and concurrent queries share one
rebuild. Scans cycle through the same stripes, and under least-recently-used eviction a scan larger than the cache would
never hit. So a full cache gives up only entries idle for 10 s, and otherwise admits nothing. Selections of under a
quarter of a stripe (a sixteenth, for strings) are rebuilt by themselves and not kept. That threshold is a guess, between invariant 2 and reuse.

## Cold rebuilds are the tail

With 100 million rows, a calm p99 was 224 to 235 ms and a rough one 412 to 485 (39e7bf3). Listing the slowest queries showed why. Nearly all
were the first to need a column of a holder that was out, and moved 200 to 650 MB. In the worst, a freeze began or ended during the
query. Tasks were cut differently once the relay knew of it, so the second round found none of the first's results, and rebuilt it
all again at other stand-ins.

| change | |
| --- | --- |
| a long scan is always cut by its stripes' stand-ins, and a later round goes back to the stand-in that answered (0b0ff09) | a stall costs one rebuild, not two |
| strings travel as stored from a sixteenth of the rows, and are kept (0b0ff09) | members had been unpacking and packing nearly whole lanes, for each query anew |
| long messages stay in chunks, and are decoded off the I/O thread (e888852) | four stand-ins' I/O threads were seen full for 0.7 s. Its share of the CPU did not fall |
| a measure is rebuilt while its rows are numbered, and rebuilt rows go ahead of other scans (db61058) | they had waited their turn |

They were measured only together, with freezes, on the same three seeds of 700 queries, and not alternately. In ms:

| | p99 | heavy p99 | slowest | dashboard p99 |
| --- | --- | --- | --- | --- |
| calm | 224, 235, 226 | 305, 326, 335 | 324, 475, 350 | 84, 146, 86 |
| before | 412, 485, 426 | 799, 687, 596 | 1,217, 770, 852 | 174, 192, 195 |
| after | 415, 354, 434 | 588, 516, 558 | 713, 665, 704 | 258, 147, 228 |

**The worst queries gained, and the p99 hardly did.** We had expected a cold rebuild to cost 50 ms more than calm, and it still costs
about 300. Only a family's four parity slots may decode it, so each takes in 75 MB or more through one thread, and then scans it on one.
[A coded second phase](second-phase.md) does not serve keys and filters. What is left to try: partial sums at members that may see
both slices, which would spread the traffic over all 13; and scanning batches as they arrive. What was done instead is to make cold rebuilds
rare: see [stash.md](stash.md).

## A ring that waited for the frozen

With four members frozen and a fifth doubted for a moment, a ring had nine prompt members. It took the first doubted one as its tenth, usually a frozen one, and then waited for it: 4 of 729
queries took 3 to 9 s. It now pings the doubted and takes those that answer first. Under like load 1 of 644 then took over 3 s. A member that freezes during such a lap is still waited for.
