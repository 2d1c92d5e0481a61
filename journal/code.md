# The code

## The problem

Sums must decode from any ten of 14 replies, so the code is over the integers, with the design's matrix. Two things were
left open: how full 64-bit values fit when parity is 7 bits wider than data, and how to rebuild a lane quickly when
every symbol needs a division.

## Limbs

Parity in `i128` would have needed a second set of packing and scanning kernels, for the sake of rare values. Instead a
data symbol has at most 56 bits and a sign, and a word is two lanes: `High * 2^56 + Low`. Low is *signed*, so High is
zero for small negative numbers too, and a lane of zeros is not stored or sent. Only hashes and doubles pay for two
lanes. NULL is a third lane, zero where there are none, so it too is usually absent. The 128-bit form was not built.

## Dividing without dividing

A lost symbol is a weighted sum of ten others over a divisor. Over all 1,001 sets of ten and their 4,004 lost positions,
no weight or divisor exceeds 1,232, and no divisor has more than seven factors of two. The division is exact, so
multiplying by the inverse of the divisor's odd part modulo 2^64, and shifting, gives the symbol. 56 bits and a shift of
7 just fit, so data never needs 128 bits. Parity (only repair rebuilds it) takes a 128-bit sum when the divisor is even.

| rebuilding from four parities | ns for each input symbol |
| --- | --- |
| 128-bit sum and a divide | 1.0 to 2.1 |
| wrapping multiply and shift, after a pass to find the inputs' width (7aa82bd) | 0.25 to 0.6 |
| the same with no such pass (kept) | 0.19 to 0.45 |

The ranges are over several runs on a machine that was shared with compilers; the low ends are the quiet moments.
`cargo run --release --example coding` repeats the last row. Encoding takes 0.3 to 0.6 ns a data symbol, and solving
for a set of ten 5 to 7 µs, so decoders are not cached.

**A wrong guess.** We expected some sets to need a shift too large for 64 bits, and first chose the loop by measuring
the inputs. Listing all the divisors showed that the check could never matter for data.

The fast loop cannot tell that a division was not exact. That loses little: a stale input often divides exactly anyway.
Replies are checked by their stamps before decoding (see rebuilding.md), and against an eleventh when one is there.
