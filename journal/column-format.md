# The column format

## The problem

A lane is 7 to 25,000 integers or more. Queries read lanes far more often than anything writes them, and most reads are of
part of one: a range of zones, or the lines that a filter left. Four of every 14 lanes are parity, a weighted sum of ten
values. Parity is 6 bits wider, has both signs, and has ten times as many outliers. So scan speed comes first, and the target
of 0.35 bytes for each byte of CSV second.

## The first format

`cargo run --release -p shardcount-store --example storage 2` takes one stripe of generated logs through the store, all 14
slots, and packs its lanes in each way. Sizes are exact. **Times were taken while the machine had three to four times as many
busy threads as cores**: the ranges are two runs, each a median of seven, and only their order is to be trusted. They are ns
for each value in the lane, parsing included.

Traffic, 300,000 rows in 3 appends:

| format | of CSV | pack | decode | sum | between | select 1 in 10 |
| --- | --- | --- | --- | --- | --- | --- |
| frames: a base and a width for each 1,024 | 0.490 | 1.8-2.0 | 0.54-0.66 | 0.38-0.51 | 0.34-0.48 | 0.49-0.61 |
| with exceptions and LZ4 for text (92533a3) | 0.425 | 6.0-7.0 | 1.08-1.30 | 0.74-0.82 | 0.93-1.06 | 1.11-1.18 |
| **with runs, and at most 255 marks a block** | 0.410 | 4.9-6.7 | 0.69-0.94 | 0.45-0.62 | 0.50-0.69 | 0.62-0.79 |
| pco, default level | 0.344 | | 3.2-3.3 | | | |
| zstd level 3 on the words | 0.426 | | 7.4-11.1 | | | |

pco and zstd decode a whole lane for every kind of scan. Their times include the heaps; ours leave them out.

Bytes stored for each byte of CSV, parity included:

| stripe | our lanes | whole sealed files | lanes under pco |
| --- | --- | --- | --- |
| traffic, large appends | 0.410 | 0.411 | 0.344 |
| traffic, 65-row appends | 0.538 | 0.577 | 0.403 |
| errors, large appends | 0.453 | 0.458 | 0.451 |
| errors, 65-row appends | 0.576 | 0.638 | 0.540 |

### The choice

Frames with exceptions and runs for what is kept, and plain frames for what is sent. pco is 16 to 25% smaller on traffic, but
3 to 5 times slower to decode and about 6 times slower to sum, and it cannot skip.

- A vector has one common divisor. Milliseconds stored as microseconds lose 10 bits by it, and parity keeps the divisor.
- No bounds are stored. A frame's base and width already settle a block that is wholly inside or outside a range.
- Whole chunks of 256 are unpacked by the `bitpacking` crate. `fastlanes` was not timed: its entry points for a width known
  only at run time are `unsafe` and need aligned words, which bytes from a socket are not. What is left over is packed
  plainly, so seven values take seven values' room.
- Text heaps use LZ4, and come out about as small as under pco. Their parity is noise under anything.

## Attacking the size

That format took 0.464 of the CSV after loading 100 million rows. Four attacks were kept.

- **Tiers** (cd879b4). A block's offsets are split by a bit each into up to four sets, each with its own base and width. They
  are woven back eight at a step, before any scan sees them. Heavy tails, NULLs and padding stop widening their neighbours.
- **A dictionary for a lane** gives its 1,023 commonest values the smallest codes, and shifts the rest above them. Skew
  becomes a heavy tail, which tiers pack. Equality is still tested on the codes; other ranges decode first.
- **Even heaps** (7586f1e). Rows change places within a line so that the ten heaps are about as long, since all are padded
  to the longest. The order must not depend on which strings are labels, or a retry could put a row in another slice.
- **The stored directory** is packed like lanes, which about halves it.

Files of version 1 are still read, and are not rewritten unless they move. An older program refuses the new ones.

### What a byte costs

The encoder charges every split and dictionary some bits for its time. To price that, one loaded cluster's lanes were packed
again under three settings, and the same program asked each copy the same week-long queries, turn about, without hedges. CPU is
from medians of 7 to 12, on a machine with two to four times as many busy threads as cores; differences under 3% are noise.

| bits charged for a split, a tier, a lookup | fragments, MiB | CPU of `heavy` | `top_networks` | `slow_flows` |
| --- | --- | --- | --- | --- |
| no tiers or dictionaries | 5,488 | | | |
| 4, 2,048, 8 | 5,177 | +3% | +3% | 0 |
| **2.5, 1,024, 5** | 4,955 | +6% | +8% | +5% |
| 1.5, 512, 2 (1cfd59a) | 4,717 | +10% | +11% | +22% |

There is no knee, and no setting meets the target, so we took the middle one. The constants are in `pack/src/plan.rs` and
`packed.rs`, and any setting reads any other's files. Plain lanes got faster on the way, which is not in this table, as every row
has it: selecting from one went from about 0.5 to 0.35 ns a value, and from runs from 1.1-1.9 to 0.6-0.75. Packing takes three to five
times as long as it did, about 25 ns a value, once for each fragment.

Sealed files for each byte of CSV, parity included, one stripe of each (`--example storage 2`):

| stripe | before | now | at a setting near 1cfd59a's | lanes alone, under pco |
| --- | --- | --- | --- | --- |
| traffic, large appends | 0.411 | 0.369 | 0.347 | 0.340 |
| traffic, 65-row appends | 0.577 | 0.473 | 0.440 | 0.388 |
| errors, large appends | 0.458 | 0.449 | 0.446 | 0.451 |
| errors, 65-row appends | 0.638 | 0.568 | 0.558 | 0.518 |

## The size target is missed

| all included, 28 peers | before | at the tight setting (1cfd59a) | at the setting kept |
| --- | --- | --- | --- |
| 100 million rows | 0.464 | 0.393 | 0.419 |
| 10 million, all in small appends | 0.850 | 0.676 | not run |

So the target is missed by a fifth, and by a third for a sealed stripe of small appends.

**Better packing would not meet it.** Taking for every lane the smaller of ours and pco, which is an entropy coder and takes
five times as long to decode, gives 43.5 bytes a row of traffic in large appends and 50.8 in small ones: 0.33 and 0.39. Errors
give 0.42 and 0.50. In the benchmark's proportions that is 0.34, before directories, rollups, the catalog and the logs, which add
0.02 to 0.03. It is an estimate of the floor for lanes packed one by one, and not a proof.

- Parity is 19 of those bytes, and close to noise: a sum of ten values is some four bits wider than one, and has none of their skew.
- What one column says of another is out of reach. A subscriber fixes an address, a VLAN and a port, but those are in different
  families on purpose.
- Text is coded before it is compressed, so its parity is 0.4 of its raw length and more: 20 of an error's 54 bytes.
  Compressing first needs a table of symbols that every peer shares, like the labels. It is not built.
- Every append has lines of its own, and each late row a line and a zone. A line costs four parity symbols however few rows it has.

### Why a rough run ends higher

In a rough run of 10 million rows, at about 1cfd59a's setting, that ended at 0.549:

- The appends that arrive meanwhile are far smaller than the loaded ones. Those of errors fill 1.6 lines each, and took 43 MB where
  all the traffic in small appends took 294.
- The logs held 144 of 983 MiB. An open stripe's pieces take about 145 bytes a row, and a segment stays until it is a quarter
  live. That is 5 to 7 MiB for each peer however much is stored, so it is 0.012 at 100 million rows and 0.16 at 10 million.
- Copies that were left by moves, and wait for the queries that were planned on them, were 6% of the fragments.

A stand-in's stash of rebuilt slices came later, and is not in these figures.

## What lost

- **Tiers of whole values** (6545ccf), each a block of its own, with selections squeezed into them and the results merged as
  64-bit numbers. It was as small as pco (0.343), but reading all of `bytes` took 3.3 ns a value against 1.0, and `dst_asn` 2.9
  against 0.65. Weaving 32-bit offsets inside the frame took 0.9 and 1.5.
- **A prefix's check only for each snapshot** (7586f1e) saves 0.007 on 65-row appends, and nothing on large ones. It was not
  worth narrowing what the store promises: that any prefix can be named.
- **Deltas of time** were not built. pco, which tries them, gains 2% on that lane: rows are sorted by the index first.

## Wrong guesses

- Exceptions looked free, being a few in a hundred. The first version fetched each by the general route, and they doubled the
  time of every scan. Capping them below one chunk makes each a single load.
- Runs were left out at first, as an append is sorted only within an hour. They take `switch_id` from 2.36 bytes a row to
  about 0.7.
- Scans were expected to take two or three tenths of a ns. On this busy machine only narrow lanes came near that.
- design.md expected 0.25 to 0.30. That was from a prototype, on other data.
- Timing lanes alone said that the tight setting would cost a heavy query 1 ns a row or less. It cost 1.3 to 2.3.
- `min` in the dictionary's loop was compiled to a branch, which made a selective read up to twice as slow. It is now a mask.
