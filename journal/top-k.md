# Top-k, distinct counts and quantiles: exact, in rounds

## The problem

A hundred tasks each see up to 230,000 of 400,000 subscribers. Merging all that on one peer takes longer than the scan,
and with tens of millions of keys it does not fit. Also, a hedge or a repair may cut the rows differently in the next
round, so TPUT's bookkeeping for each node is not available.

## Top-k

Each reply carries its own bound. A task names its leaders, and a *slack*: the most that any other key scores. Slacks
and excesses over them simply add, so a relay can merge and prune them, and the root never needs to know who said what.
Only hashes travel in this round. The root then fetches the likeliest keys exactly, which gives it a bar; if the slack
is under the bar, the keys that could still reach it are known. If not it tries TPUT's threshold once, then pages.

With `examples/kernels.rs`: 19 million rows in 20 tasks, two runs each, on a busy machine (see grouping.md).

| | rounds | bytes a row | merging, ms |
| --- | --- | --- | --- |
| `top_subscribers`, pages | 6 | 1.01 | 49, 56 |
| with bounds | 2 | 0.023 | 1.0, 1.9 |
| `top_destinations`, pages | 4 | 1.06 | 128, 246 |
| with bounds | 2 | 0.015 | 0.8, 1.0 |
| top 10 addresses by `max`, pages | 7 | 2.5 | 79, 192 |
| with bounds | 2 | 0.015 | 1.0, 1.0 |

At 95 million rows in 100 tasks all of these still took two rounds. For 3,200 tasks in 64 cells, see [many-cells.md](many-cells.md).

**A wrong guess.** A task that is small is sent whole, which saves the second round. We raised "small" from 32 to
384 KiB (8f1fd6e), to get the top of 9,000 switches in one round. Merging then took 30 ms for 100 tasks, and 4 to 9 ms
for 20, against 0.5 ms in two rounds. It went back.

Since then, a skewed top [often needs no second round](heavy-class-on-a-cell.md).

Bounds serve counts, sums, `max` descending and `min` ascending. Other orders take pages, as does a sum that is NULL in
some task while NULLs come first.

## Pages

Keys, or a group's distinct values, are fetched by ranges of their hashes. Nobody estimates the size first: a task cuts
its page at 1 MiB, a merger at 12 MiB, each says where, and the root goes on from the earliest cut.

At first the root merged every page of its own cell, three at a time (60c71e1). Now up to eight are in flight, each through
another relay. On 28 peers with 30 million rows, two starts each, alternately; medians of five, in ms. The load on the
machine swung so much that the first row, which the change does not touch, is there for scale.

| | at the root | through relays |
| --- | --- | --- |
| top subscribers by sum (no pages) | 184, 97 | 148, 196 |
| top subscribers by mean | 571, 254 | 355, 379 |
| distinct subscribers by app | 306, 138 | 263, 316 |
| distinct destinations | 2,011, 1,015 | 1,916, 1,925 |
| the largest peer's peak resident memory, its program included, MiB | 451, 423 | 271, 276 |

We did it for time, and can show a gain only for the mean, of about a quarter. It stays for the memory.

The first page is now kept short, and the rest are sized so that eight can fly: see [scanning.md](scanning.md).

## Distinct values

At first a set was a list of pairs (8f1fd6e). Now an entry is a block of 64 neighbouring values with a bit for each, and a
block with one bit travels as that bit's number. One run each, 19 million rows:

| `count(DISTINCT ...)` | | ns a row, all told | merging, ms | rounds | bytes a row |
| --- | --- | --- | --- | --- | --- |
| subscribers | pairs | 9.5 | 29 | 7 | 0.75 |
| | blocks | 2.7 | 1.3 | 2 | 0.064 |
| subscribers by app | pairs | 118 | 441 | 18 | 2.2 |
| | blocks | 9.7 | 20 | 4 | 1.1 |
| destinations | pairs | 85 | 357 | 9 | 2.1 |
| | blocks | 74 | 224 | 9 | 2.0 |

Sparse values such as addresses remain the slowest thing here: every distinct value of every task crosses the network.

## Quantiles

A task keeps its values packed (0.6 MB for `exact_p95`), and answers with up to 2,048 buckets of the range that holds the
rank. `exact_p95` takes 3 rounds and 0.002 bytes a row. Strings and decimals of over 18 digits have no such ranges: their
distinct values go to the root, up to 32 MiB.

## Checking the tests

Four bugs were planted: a merger that forgets to raise the slack, candidates chosen without the slack, a merged page not
trimmed to its cut, and a slack accepted at twice the bar. The last survived, and now has a test.
