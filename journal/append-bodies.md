# Reading append bodies

**The problem.** A body is the one large thing that a stranger's program hands a peer. It must be read exactly, fast enough
for bulk loads (the target is 60,000 rows a second a core, everything included), and without any body being able to end the
peer: a producer that retries elsewhere would carry the same body to every peer in turn.

## CSV: by hand

`arrow-csv` and `csv-core` do not say whether a field was quoted, and the interface tells `""` from NULL by exactly that.
`arrow-csv` also rounds decimals. So the reader is ours: a plain byte loop, with no SIMD.

| reader, 100,000 traffic rows (13 MB), one core | million rows a second: median (range of 15) |
| --- | --- |
| ours | 1.83 (1.23 to 2.46) |
| `arrow-csv` 59 | 1.64 (0.88 to 1.93) |

`cargo run --release -p shardcount-front --example decode_speed`, on a shared machine, hence the ranges. That is 30 times
the target, so reading is about 3% of a row's budget and a vectorised splitter was not tried.

## One set of rules for four formats

Arrow's casts truncate floats and round decimals, so they are used only to widen. Every value of every format goes through
one function that stores it exactly or refuses it, and through one count of bytes. The count is what stops a dictionary
with one 1 MiB string and 100,000 keys, a body of a few hundred bytes.

PostgreSQL would round `0.001` into `DECIMAL(5, 2)`. We refuse it: an answer is promised to equal a computation over what
was sent.

## Hostile lengths

The first plan was `catch_unwind` around the libraries. Reading them showed that it is not enough, since a failed allocation
aborts and is no panic. Arrow's `StreamReader` allocates a message's stated length before reading it, and its LZ4 path
inflates without a limit. Parquet's reader reserves room for as many row groups as a footer claims, and inflates gzip and
Brotli pages to their end.

| option | verdict |
| --- | --- |
| check every length first | taken for Arrow, whose lengths are all in two kinds of message: about 70 lines |
| the same for Parquet | a second Thrift and page parser, wrong again at the library's next version |
| an allocator that panics over a quota | unwinding out of an allocator is undefined behaviour |
| a child process under `RLIMIT_DATA` and `RLIMIT_CPU` | taken for Parquet. The child writes an Arrow stream, which the peer reads like any other |

## Bodies that unpack to gigabytes

A child that ran out of memory was reported as `bad_rows`, and nothing bounded how many children there were: a body of 1 KiB took a share of
5 KiB and could cost 384 MiB. Now one body is unpacked at a time, and keeps that turn until it is answered if it outgrew its share. Each
kind is measured before the peer keeps any of it: Parquet in the child, gzip and zstd by a first pass into nothing, Arrow's buffers by their lengths.
Trusting a footer's sizes would be cheaper, but a dictionary's are honest and still say nothing of the rows.

An Arrow body can also stand for far more than it holds without any compression: see [bug 49](bugs/49-small-arrow-bodies.md).

## Epoch times and ignored keys

Shippers send `"ts": 1799391600.25` and keys of their own, and one of either refused the whole batch.

| for a number without a unit | |
| --- | --- |
| Refuse it | Safe, but most shippers cannot add a parameter for each field |
| The unit that is nearest to the peer's clock | A retry or a resumed load could be read differently later |
| Any year from 2001 to 2100 | `2027010409`, an hour as people write it, would silently be in 2034 |
| **10, 13, 16 or 19 digits that begin with 1** | Chosen. That is September 2001 to May 2033, and the message names the parameter for anything else |

`ignore=*` has traps that a list of names lacks, since a plain reading of CSV is tried first. With it, the header `a;b` is one unknown name, and so is a title, and every row would have been NULL.
So a header or an object with only ignored names is refused, which sends CSV on to its second reading. A name that is a column's but for its padding is never ignored, for the same reason.
A listed name is ignored even if the table has that column, so a field that a sender withholds is not stored after an `ADD COLUMN`.

On 14 peers of a busy machine, 300,000 lines of JSON with epoch times and one ignored object took 0.45 to 0.50 s over HTTP and 0.36 to 0.41 s by `load`. With RFC 3339 and nothing to ignore they took 0.36 to 0.39 and 0.30 to 0.32.
100 lines took about 15 ms and 70 ms either way. That is three runs each.
