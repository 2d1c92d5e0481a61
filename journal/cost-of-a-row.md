# Skipping by summaries at a real holder's size, and a third look at the heavy queries

Both were measured on 14 peers on one machine that had two to six times as much work as cores. Figures are all peers' CPU.

## A filter on one subscriber

The claim was that it reads every row. Holders make a Bloom filter of a lane once a long search of it has found nothing
([scanning.md](scanning.md)), but that had been measured only on small holders. We loaded 110 million rows of three columns, which is 11 million lines for each
holder. Each append of 100,000 rows had the 2,800 subscribers of one of 140 peers. A range of two values cannot use the filters, and so shows the cost without them.

| medians of 15, four times | ms |
| --- | --- |
| `s BETWEEN n AND n + 1` | 198 to 220 |
| `s = n` | 82 to 114 |
| `s = n`, the first time after loading | 1,484 |

So they do skip. In the profile no function that reads values has over 1%, the copying of the lanes that remain has 2%, and the rest is
the fixed cost of some 3,700 slices of stripes, and messages. Even with nothing skipped a holder spends about 20 ms. The first query pays for checking the lanes and
making the filters, 150 ms at each holder.

By our estimate those filters took half of their 6 MiB. With more subscribers in a stripe they would not have fitted, so they may now have 16, which holds a column with no
repeats at all. They cannot help where every stripe has the subscriber, as when a cell's small appends share stripes and it is a busy one.

## The three heavy queries

28.5 million rows, without hedges. Shares of the samples, before and after, on the same files:

| | `top_networks` | `top_destinations` | `top_subscribers` |
| --- | --- | --- | --- |
| ns for each row of the table, the least of 24 runs | 16, 16 | 19, 18 | 12, 11 |
| finding a key's number | 15%, 13% | 13%, 12% | 25%, 26% |
| adding to its sum | 6%, 6% | 4%, 3% | 8%, 9% |
| the kernel | 16%, 16% | 13%, 12% | 16%, 16% |
| copying and clearing | 14%, 16% | 9%, 10% | 8%, 9% |
| **packing a lone key** | 2.1%, 0.5% | 1.0%, 1.4% | 1.6%, 0.3% |
| **decoding values, and packing and unpacking group numbers** | 6.8%, 5.7% | | |
| **spelling addresses** | | 4.4%, 2.3% | |

Three things changed. A lone key that counts from zero is not copied. Group numbers are unpacked straight to 32 bits. A heap of nothing but IPv6
addresses is taken whole. **That is 1 to 3% of each query, and less than runs differ by.** We had hoped for 10%.

The profiles are flat. Seven tenths of the largest entry is one load that misses the cache, and it already overlaps with its neighbours.
The copying in `top_networks` is mostly its two bytes a row passing through a message, its frames, TLS and the socket.

Weighed and not built:

- **Group numbers in tiers,** a byte for the common ones. We estimate a fifth fewer bytes, for about as much CPU as they cost here. It would pay on a slow link.
- **A dense key as its own number.** `top_subscribers` would miss the cache once a row and not twice, which might save a fifth of it. It needs a bitmap of
  the keys that occurred, and it helps only the cheapest of the three.
