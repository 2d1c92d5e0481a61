# A coded second phase, against rebuilding the measure

## The problem

When the holder of a measure is out, a stand-in rebuilds the column from ten members. But a sum under a bitmap and group
numbers is linear. Each member could sum its own symbols of those lines under those numbers, and ten such replies decode to
the lost slice's sums. That sends the *question* ten times, where rebuilding sends the *data* ten times.

## Who may decode

The design has the lead ask the members. That breaks invariant 1, so it was not built. Ten replies give the sums of all ten
slices, the lead knows which lines are in each group, and a group of one line is a raw symbol. It would read rows of nine
other slices, in a family that it may be blind to for them, and which need not even pass the filter. That is worse than the
limit that docs/privacy.md admits, where a peer reads an aggregate that the query asked for.

So the fold goes to a stand-in as before, and the stand-in asks. It stores that family's parity and may decode it anyway, and
both ends check that. It learns less than by rebuilding: sums of the symbols that it would have been sent. The costs are
that the group numbers make one more hop, that ten members see them and not one, and that tables of two families, where no
slot may decode, cannot use it. Invariant 5 is kept by the same stamps as in rebuilding, over the bitmap and the numbers too.

## The comparison

263e002 does it for every count and sum of a plain column, if a question has `"second_phase": true`. `bench --rows 20M --seed 1`,
14 peers on 6 cores of a busy machine, over loopback, whole-table queries without rollups. One peer is frozen. It holds a slice
of `bytes` and only parity of the keys and filters (`protocol`, `dst_asn`, `dst_ip`), which is the best case. The two ways
alternate, *cold* is just after every stand-in's cache was emptied, and every answer equalled the one with nobody out.

Medians of 11 or 15: all peers' CPU in ms / the wait in ms / MB between peers, for the whole query. Waits are noisy.

| `sum(bytes)`: rows, groups | nobody out | rebuilt, cold | rebuilt, warm | second phase |
| --- | --- | --- | --- | --- |
| 68%, none | 131 / 45 / 2.5 | 351 / 101 / 54 | **133 / 47 / 2.5** | 249 / 70 / 4.7 |
| all, 5 | 241 / 67 / 7.5 | 513 / 183 / 59 | **268 / 88 / 7.5** | 432 / 124 / 14 |
| all, 5, and two more columns | 439 / 114 / 7.5 | 1009 / 352 / 101 | **469 / 147 / 7.5** | 807 / 230 / 14 |
| all, 55,000 (`top_networks`) | 528 / 150 / 40 | 713 / 272 / 91 | **486 / 156 / 40** | 735 / 252 / 76 |
| all, 2 million | 1992 / 456 / 76 | 2192 / 615 / 129 | **1999 / 534 / 79** | 2051 / 570 / 143 |
| 18%, none | 163 / 38 / 2.5 | 296 / 60 / 16 | 291 / 58 / 16 | **243 / 55 / 4.7** |
| 18%, 5 | 216 / 52 / 3.8 | 367 / 82 / 17 | 363 / 79 / 17 | **322 / 67 / 7.2** |
| 20%, by `dst_asn` | 254 / 60 / 11 | 400 / 86 / 26 | 392 / 84 / 26 | 380 / 78 / 21 |
| 20%, by `dst_ip` | 598 / 125 / 19 | 696 / 138 / 34 | 706 / 141 / 34 | 711 / 143 / 34 |
| 6%, none | 136 / 50 / 1.3 | 248 / 88 / 6.3 | 257 / 89 / 6.3 | **219 / 76 / 2.4** |
| 0.2%, none | 107 / 41 / 0.1 | 190 / 78 / 0.3 | 183 / 73 / 0.3 | 170 / 71 / 0.2 |
| `slow_flows`, all in one family | 178 / 41 / 0.03 | 732 / 133 / 94 | **388 / 78 / 12** | 460 / 91 / 12 |

The last column is with the caches warm. It keeps nothing of the measure, so cold matters to it only if keys or filters
must be rebuilt too, as in the last row (807 / 150 / 95). With a frozen peer that also holds a slice of the keys, both ways
pay for rebuilding those, and the differences are much the same.

- **Dense selections.** The first query gains a fifth of its CPU or so, and up to nine tenths of its bytes, if groups are few,
  and no CPU if they are many. Every later one takes 1.5 to 1.9 times the CPU (unless millions of keys drown it), since ten
  members each repeat the holder's work, and a rebuilt column serves any query. In CPU, rebuilding is ahead by the second
  query. Using the second phase for the first alone would only hand the rebuild to the next.
- **Sparse selections** are rebuilt every time and not kept, so there is no warm case to lose to.

The guess was that small replies would make it far cheaper than a cold rebuild. They save bytes, but ten members still
unpack every symbol, and with many groups the numbers are nearly as wide as the values.

## The decision

f3820ea narrows it to where it wins both cold and warm: no stripe is dense enough to be kept,
none of the columns is in the cache, and there are at least 8 rows to a group. That number is a guess between the rows above.
A lead that stands in for both keys and measures still rebuilds both, in one pass. Medians of 15:

| | rebuilt | narrowed |
| --- | --- | --- |
| 18%, no groups | 256 / 52 / 16 | 210 / 44 / 4.7 |
| 18%, 5 groups | 356 / 80 / 17 | 318 / 69 / 7.2 |
| 6%, no groups | 270 / 79 / 6.3 | 240 / 66 / 2.4 |
| `totals` from rollups: the window's edges | 225 / 71 / 1.6 | 216 / 68 / 1.0 |
| `loss_to_network` | 374 / 109 / 6.2 | 394 / 114 / 6.2 |
| `top_networks`, the same work either way | 539 / 152 / 40 | 532 / 149 / 40 |

Where both do the same work, CPU differs by up to 15%, and mostly by under 5%. So the gain is small: at most a fifth of
the CPU and two thirds of the bytes, for few queries, and for none of the benchmark's heavy ones.

**It was removed.** The slowest queries are cold, dense rebuilds of keys and filters, which it cannot serve. That left 300 lines,
one more place where invariant 1 must be checked, and ten peers who see the group numbers, for a gain that no user would notice.

Not measured: a real network, where the bytes would count for more; columns too large for the cache, where dense selections
are never warm; and the effect on the rough p99.
