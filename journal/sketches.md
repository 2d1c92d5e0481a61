# Sums that cancel, and sketches

Times are from `examples/kernels.rs` on a busy machine (see grouping.md). Where an alternative has no figure, it was
rejected by arithmetic and not built.

## Doubles and variances are exact

Within 1e-9 "also where values cancel" rules out Kahan's and Welford's methods: `1e100 + 1 + 1e-100 - 1e100 - 1` beats any
fixed number of doubles, and their result depends on the cut into tasks. So a sum is a fixed-point number that keeps only
the digits in use. Digits are 32 bits apart and 128 wide, so a value is one add. Squares are summed in the same way, and
`n * squares - sum^2` is taken in big integers. A standard deviation and a sum of computed doubles together took 8 to
18 ns a row. The digits are linear, so rollups can code them.

## `approx_quantile`

DDSketch's fixed mapping with no collapsing, so its counts are linear and its bound is certain. No logarithm is taken: the
exponent and a table of the first 12 fraction bits give 36 buckets to a doubling, within 0.97%. The usual shortcut,
the first 6 bits alone, needs 64 buckets, and a rollup stores every one. Two traps: the least subnormal doubles are more
than 1% apart, so each has its own bucket; and a bucket with only one integer answers with it, so a median of 3 is 3.
It takes 3 to 5 ns a row, and 0.01 bytes a row by region.

## `approx_count_distinct`

HyperLogLog with 16,384 registers and Ertl's estimator. That alone would miss 3% at 0.999 for *small* counts: two of 30
values share a register in 2.6% of groups, and one lost is 3.3%. So up to 1,792 values it is a set of hashes. A test runs
2,000 sketches through ten sizes. It takes 5 to 7 ns a row. Registers travel as bytes, 0.35 a row for
`subscribers_by_app`; four bits each would halve that.

## `approx_top_k(value, k [, weight])`

It returns JSON, `[{"value": 64500, "weight": 1200}, ...]`, with an absolute bound at confidence 0.99: no weight is too
high by more, none is too low, and no value left out is heavier than the last listed by more.

A count-min sketch (5 by 2,048) is linear but cannot list its keys.

| to find the keys | |
| --- | --- |
| a counter for each bit of the key, in each cell | wholly linear, but 17 times as large for networks and 129 for IPv6: more than the exact rollup |
| scan the rows again | then the exact top-k is as cheap |
| **each task names its 256 heaviest** | and the weight of the next, which bounds all that go unnamed |

A name is written as counters too, at two slots given by its hash, so that a rollup adds them with the rest and a division
gets them back. If one cannot be read, the rows are scanned ([bug 260](bugs/260-top-k-names-that-share-slots.md)). A name of over 239 bytes cannot be rolled up. Over raw rows it took 5 to 12 ns and 0.06 bytes a row, which
is *more* than the exact top-k: it is worth using only with a rollup. With a daily one, 28 peers answered for 28.5 million
rows wholly by the coded route, moving 2.7 MB and not 95. The three heaviest networks' weights were within 0.14%.
