# The column format

## The problem

A lane is 7 to 25,000 integers or more. Queries read lanes far more often than anything writes them, and most reads are of
part of one: a range of zones, or the lines that a filter left. Four of every 14 lanes are parity, a weighted sum of ten
values. Parity is 6 bits wider, has both signs, and has ten times as many outliers. So scan speed comes first, and the target
of 0.35 bytes for each byte of CSV second.

## What was measured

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

## The choice

Frames with exceptions and runs for what is kept, and plain frames for what is sent. pco is 16 to 25% smaller on traffic, but
3 to 5 times slower to decode and about 6 times slower to sum, and it cannot skip.

- A vector has one common divisor. Milliseconds stored as microseconds lose 10 bits by it, and parity keeps the divisor.
- No bounds are stored. A frame's base and width already settle a block that is wholly inside or outside a range.
- Whole chunks of 256 are unpacked by the `bitpacking` crate. `fastlanes` was not timed: its entry points for a width known
  only at run time are `unsafe` and need aligned words, which bytes from a socket are not. What is left over is packed
  plainly, so seven values take seven values' room.
- Text heaps use LZ4, and come out about as small as under pco. Their parity is noise under anything.

## The size target is missed

By 17% for large appends of traffic, and by 65% for small ones. Even pco misses it for small appends, so packing is not the
whole cause. Small appends pad their last line, give each late row a zone, and pad every heap to the longest of ten slices:
the two address heaps take 9.4 bytes a row against 4.2. Their directory and prefix checks add 0.04 of the CSV. The next step
would be pco for old stripes, or for parity lanes alone; neither is built.

### Where the bytes are

Read from the sealed files of 100 million rows on 28 peers, which take 0.46 of their CSV. Bytes for each row of traffic,
padding rows included, as data + parity:

| lanes | large appends | 65-row appends |
| --- | --- | --- |
| the two addresses' tags | 7.3 + 3.7 | 7.8 + 3.7 |
| their heaps (15% are IPv6) | 2.0 + 2.4 | 2.7 + 6.0 |
| the five measures | 9.2 + 5.4 | 9.0 + 5.4 |
| subscriber, network, VLAN, `port`, switch | 7.8 + 4.4 | 8.4 + 4.7 |
| time | 2.8 + 1.3 | 2.8 + 1.3 |
| the two transport ports | 3.8 + 2.1 | 3.6 + 2.1 |
| four labels | 1.4 + 1.4 | 1.7 + 1.6 |
| directory and prefix checks | 0.1 | 5.0 |
| all | 34.3 + 20.8 | 40.9 + 24.8 |

A row of errors takes 54 bytes, 33 of them for its message. Rollups and the catalog add about 3%.

The target allows about 45 bytes a row. Parity takes 21 and is close to noise, so the data would have to shrink from 34 to
24. No single lane is to blame. What is left in the data is skew, and what one column says of another: a subscriber fixes
an address, a VLAN and a port, but those are in different families on purpose. Only entropy coding gets at skew, and the
table above prices it at three to five times the scan. We kept the speed. The target stays missed, by a third.

## Wrong guesses

- Exceptions looked free, being a few in a hundred. The first version fetched each by the general route, and they doubled the
  time of every scan. Capping them below one chunk makes each a single load.
- Runs were left out at first, as an append is sorted only within an hour. They take `switch_id` from 2.36 bytes a row to
  about 0.7.
- Scans were expected to take two or three tenths of a ns. On this busy machine only narrow lanes came near that.
- design.md expected 0.25 to 0.30. That was from a prototype, on other data.
