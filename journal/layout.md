# The layout

## The problem

The same format must take appends of 65 rows and of 100,000, cost almost nothing to scan, and never change once coded.
The diagonal itself is the design's. These are the choices within it.

**Zones end at hours.** A zone that a query's range and buckets do not cut is summed without reading its times, and
hours are the commonest bucket. Each cut pads up to a line, though, and late rows make small zones. So an append may
spend 4 lines or a quarter on that, whichever is more; beyond it, small neighbouring hours share a zone. Padding is 0.1%
of bulk appends and 15 to 20% of 65-row appends, of which, by arithmetic, 7 points are the last line that any such append has.

**Times are stored less their zone's start**, so that parity is about 32 bits wide and not 51. The price is a pass over
the zones when times are read. A range on the time is settled by the directory except in the zones that it cuts.

**A string is one tag**: a label, an IPv4 address, or the length of bytes on a heap. Labels are the smallest tags, and
the empty string is 0 like NULL and padding, so padding widens nothing in a column of labels. A string stored before it
became a label stays on the heap for ever, so grouping asks for a canonical key. Putting strings of up to six bytes in
the tag was considered and not built: one such value would widen a whole block of labels.

**Rows change places within their line** to even out the slices' heaps: see [column-format.md](column-format.md).

**The digest of a piece is of its logical symbols**, lane by lane, and every piece carries all 14. So it survives
sealing, and any member can vouch for another's repair. That costs about 130 bytes a piece until the stripe is sealed.

**Default families** put measures and labels together, up to half the columns, and deal columns whose names suggest an
identity over the other three. The first attempt took columns in declared order, and on Larchmont's traffic it filled
the first family with ports while `direction`, `duration_ms` and `rtt_us` were scattered. Ranking labels and quantities
above other small integers, and keeping the overflow together, fixed that. It is a guess from names, checked on one schema.

## Measurements

`cargo run --release --example coding`, on Larchmont's traffic (19 columns), one core of a machine shared with
compilers. Ranges are over four seeds or more.

| | 100,000-row appends | 65-row appends |
| --- | --- | --- |
| encoding, a row | 490 to 620 ns | 2.1 to 2.6 µs |
| counting labels, a row | 66 to 88 ns | 240 to 390 ns |
| all 14 pieces, a row | 64 to 66 bytes | 143 to 147 bytes |

Encoding is about 4% of what the target of 60,000 rows a second allows a core. Small pieces are mostly headers and
digests, which sealing drops.

| ns a value | read | range |
| --- | --- | --- |
| a label | 0.7 to 1.0 | |
| `bytes` | 1.0 to 1.4 | 0.6 to 0.9 |
| `rtt_us`, with NULLs | 1.6 to 2.4 | 0.3 to 0.6 |
| the time | 0.8 to 1.1 | 0.4 to 0.9 |
| `src_ip`, some IPv6 | 4.9 to 7.8 | |

The aim was well under 1 ns for plain reads, and it is missed for wide integers. Values are widened to 64 bits and
gathered round the padding, and the NULL lane is unpacked to integers before it becomes bits. Neither has been tuned.
