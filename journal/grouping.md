# Grouping and measuring rows

## The problem

Every query that the code cannot serve ends in the same loop: give each selected row a group number, then add it to
that group's states. DuckDB's 148 ms for the heavy class, on 16 threads and 100 million rows, allows about 24 ns of one
core a row for everything, reading included. The group numbers also travel between families, so they must exist apart
from the states. That ruled out DataFusion's aggregate operator, which also wants strings where we have tags.

## What was built

- Every key becomes one word. An IPv4 address is its own word; labels, IPv6 addresses and other strings are *named* by
  negative words into a heap. A label goes by its text, not its id, because two peers may know different dictionaries.
- The words of a row are packed into one, by ranges learnt from the data. Up to 21 bits it indexes an array; up to 64, a
  hash table; only wider keys are compared field by field. A bucket of time is first numbered alone, so it takes 8 bits
  and not 40.
- Rows are looked up 256 at a time with no branch, so that cache misses overlap. A second pass inserts the rest.
- A sum is a 64-bit add with a carry that is almost never taken. Keys and states travel bit-packed.

## Measurements

`cargo run --release --example kernels -- ROWS 'SELECT ...'` runs SQL over generated logs on one core, in tasks of a
million rows. **The machine was badly overloaded throughout** (load 30 to 180 on 32 cores): the same binary varied up to
threefold between runs, most where the data leaves the cache. Bytes and rounds do not vary.

In ns for each row of the table, selected or not; 95 million rows, load about 180:

| shape | filter | keys | measures |
| --- | --- | --- | --- |
| count, sum and mean, no keys | | 0.07 | 0.74 |
| sum by hour (runs) | | 0.27 | 0.55 |
| count by day and region | | 2.3 | 0.72 |
| count, sum and mean by app and direction | | 3.1 | 3.0 |
| sum by switch (9,000) | | 1.3 | 1.4 |
| two `approx_quantile`s by region | | 1.8 | 4.8 |
| count by `width_bucket` | | 3.9 | 1.1 |
| count by region where a label is `LIKE` | 1.3 | 0.59 | 0.21 |
| `top_subscribers` | 0.14 | 3.9 | 4.0 |
| `top_networks` | | 2.2 | 1.5 |
| `top_destinations` | 0.17 | 17 | 2.7 |
| `subscribers_by_app` | | 3.1 | 7.4 |

**Array or hash table.** The keys' time with the array turned off (`MOST_DIRECT_BITS = 0`); 19 million rows, two runs
each, alternately:

| keys | array | hash table only |
| --- | --- | --- |
| switch | 1.0, 1.3 | 3.2, 5.3 |
| network | 2.2, 6.0 | 5.2, 7.8 |
| subscriber | 4.5, 11.9 | 11.6, 21.0 |
| app and direction | 2.6, 4.2 | 3.6, 7.7 |

**Naming strings one at a time or in batches.** The first version (edfb10f) looked each IPv6 address up by itself, with
three dependent cache misses. Now a batch is numbered by hash, and its bytes are compared afterwards. By `src_ip`: 76
and 77 ns before, 46 and 56 after. For `top_destinations` we expected the same and saw nothing: 14 and 19 before, 16 and
20 after.

## Letting keys repeat

`top_destinations` is the slowest query of the mix. A task's table of addresses is some megabytes, most of its keys occur
once, and a top-k never looks at those. So for a top-k the table stops at 16,384 slots and remembers only recent keys; a
forgotten key just gets another number. When the task answers, it pools the scores by hash, which bounds every key in a
pool, and joins only the groups of the best pools. The protocol of top-k.md is unchanged. After 262,144 numbers the task
goes back to a full table, to bound its memory. Keys that fit the array never repeat.

Keys, measures and answers together, in ns for each row of the table; 9.5 million rows, three runs each, alternately, at
a load of about 50:

| top groups | full table | keys repeat | kept by a task, MB |
| --- | --- | --- | --- |
| `top_destinations` | 23, 24, 24 | 18, 19, 17 | 3.7, then 5.1 |
| destinations of all protocols | 77, 105, 104 | 44, 61, 62 | 10, then 15 |
| `src_ip`, where few keys are rare | 72, 102, 85 | 91, 59, 80 | 6.5, then 13 |

That is less than we hoped for, and the last row gains nothing for twice the memory. The first attempt looked up and
replaced in one loop with no branch; it took about 10 ns a lookup in a profile, presumably because each row waited for
the stores before it. Two passes, as elsewhere, were a little quicker.

## A second look at the heavy queries, and at others

On running peers about a fifth of `top_subscribers` and `top_networks` is numbering, and two thirds of that is one load: the array's cell
is not in the cache. No other entry is over 8%. Finding a chunk's misses by a word of bits, a look-up with no bounds check, and
packing a lone key in one pass (273eda6, measured with 82f8094) took 6 or 7% off. Clusters of both versions were asked in turn on 100 million rows; CPU in ms,
medians of three, or one query for the last four:

| | before | after |
| --- | ---: | ---: |
| `top_subscribers` | 1,760 | 1,662 |
| `top_networks` | 2,495 | 2,311 |
| `top_destinations` | 3,104 | 2,924 |
| count by a `CASE` of three strings | 9,273 | 1,198 |
| a port `IN` seven numbers | 1,532 | 992 |
| count by minute | 4,437 | 4,094 |
| top `src_ip` | 7,750 | 7,713 |

The last four are from 25 queries unlike the mix. The `CASE` was the one cliff: it built every row's string, and then parsed and hashed it.
Now a row's code is the number of its arm. The minutes and the addresses were worked on too, for little and for nothing.
Of the others, `approx_count_distinct` by 9,000 switches took 7.6 s, since every sketch is a small hash table, and an exact median by
app 5.2 s. An `IN` of a few switches skips zones only by its least and greatest.

What did not help:

- **Longer time slices.** We guessed that a hundred tasks on a few cores push each other's tables out at every switch. With slices of
  30 and 100 ms (`sched_setattr`) no heavy query changed by more than it does between runs.
- **Hashing a batch before touching a HyperLogLog's registers**: `subscribers_by_app` took 1,783 ms against 1,678. By itself the hash
  takes 2.1 ns a row and the register 1.3, and of five other orders of the loop none was steadily better.

Not built: a top-k that takes its candidates from a sample, counts those exactly in a table that stays in the cache, and bounds
all other keys in pools. It would avoid the numbering, which no tuning has, at the price of a round, and of a second scan where scores are flat.

## What is still slow

Addresses as keys, even so: what remains is spread over copying, growing vectors and naming IPv6 addresses. Not tried:
keeping only a hash for each row, and reading the winners' keys in a second scan. For later work on these loops, see
[scanning.md](scanning.md).
