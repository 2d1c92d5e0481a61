# The heavy class on a real cell

## The problem

A week of `top_networks` took a cell of 140 one-core machines 1,099 ms, `top_destinations` 614, `top_subscribers` 565 and `subscribers_by_app` 509. The mix's p99 is to be 500.
We began with the CPU of a row, and that was a wrong guess. [The cell's timelines](where-the-time-goes.md) show the leads' machines 54% idle during a `top_networks`, and at rows for only 17%.

**None of the changes below has been timed on a cell by itself.** Their gains in ms are what they remove from those timelines. Rounds, bytes and CPU are measured.

## The floor

A holder has 11.4 million rows of a week, since ten slots in 14 hold a family.

| `top_networks` | floor | now |
| --- | --- | --- |
| rounds | 1 | 1, and 2 before |
| bytes a row | 0.30, to say which rows are the winners'. With the proof that no other key wins, 0.49 ([one-pass.md](one-pass.md)) | 0.54 |
| those bytes at a holder, at 20 ns each | 70 to 110 ms | 125 ms |
| rows at a holder | 50 ms, computed: two lanes read and decoded, a pool and a sum | 126 ms for the mean lead, measured |
| a round with no work | | 40 ms before it, and 30 to 55 in it |

So the median lead is busy for about 300 ms, and a machine that is 1.6 to 2.3 times slower than the best sets the end. **500 ms is not within reach until work leaves slow machines sooner.**

## What was built

| change | by itself |
| --- | --- |
| **No wait for the last ledgers** (`query::traffic`). After any hedge the relay asks every member what it has moved, and waited an eighth of the round for the slowest. It now stops at 14 in 15, since the other end of each call has counted it too | The time after the last batch was 64 to 159 ms in 14 of 15 `top_networks`, and nearly always an eighth of the round and 10 ms. We had taken it for merging |
| **Settled groups** (`aggregate::rounds::settled`). A task sends the states of its likeliest groups with its bounds, and mergers keep those that every task has sent. If all that could win are among them, nothing is fetched | One round in place of two for the tops of networks, far ends and destinations at a cell's size. A second round took 30 to 130 ms, and can meet a new straggler. It needs no new message, and version 3 simply settles nothing |
| **Parked replies** (`query::relay::merging`). If the leads would send their relay over 4 MiB, each keeps its reply, and one lead in eleven merges those of the others, as they come | The relay takes in about 2.5 MB of `subscribers_by_app` in place of 20 (computed). Its leads had ended at 90 to 150 ms, and been read at 200 to 340. All bytes together grow by a tenth, and the last leads wait for one more call |
| **A lead begins all its far tasks at once** (`query::member::overlap`) | Argued only. It ran two of four at a time, so a slow partner idled until the first two had ended. It is only for screened tops and for few groups: with any key of integers, a query of millions of groups failed its test of memory |
| **A sketch in an exact quantile's first round,** for integers and decimals with no `GROUP BY`. It narrows the search to 2% of the value | `exact_p95` takes two rounds, not three. On 14 peers: 7.3 to 9.5 ns a row before, and 7.3 to 7.7 after |
| **Fewer pools are on trial** (`screen::tracker`) | Below |

On 14 peers with a feed of 19 million rows, old and new in turn three times, all answers were the same. CPU in ns a row, on a machine with six times as much work as cores:

| | before | after | rounds |
| --- | --- | --- | --- |
| `top_networks` | 32, 32, 34 | 32, 32, 30 | 2 to 1 |
| `top_talkers` | 59, 56, 54 | 53, 54, 52 | 2 to 1 |
| `top_destinations` | 34, 31, 31 | *36, 34, 35* | 2. With so few rows, single rows win |
| `top_subscribers` | 14, 12, 11 | *13, 12, 14* | 2 |
| `conversations` | 155, 153, 146 | *154, 160, 159* | 2 |
| flat: source ports by `drops` | 46, 49, 44 | 44, 45, 43 | 2 |

Where settling fails it is wasted, which may be the 3 to 10% in italics. Their quickest runs were about equal.

## Top talkers failed only at a cell's size

On the cell a week of `top_talkers` took four rounds, 3.3 GB and 5.7 s or more, and on 14 peers two rounds and 0.44 bytes a row.
`crates/aggregate/examples/tops_of_a_cell.rs` runs the real rounds over a cell's tasks with no peers, and showed the same four rounds in seconds.

A task chose 8,192 pools if its first rows had common winners. But those rows are of one bulk append, in which 64 switches' subscribers look common. The bounds were then too loose to prove anything.

| 12 to 16 leads of 11.4 million rows | slack over the last winner's sum | rounds | rows measured, in all rounds |
| --- | --- | --- | --- |
| as it was | 1.86 | 4 | 110% |
| always 32,768 pools. A row of `top_networks` would cost 1.3 ns more | 0.70 | 2 | 23% |
| fewer pools are split after 65,536 rows, unless the first winners have stayed common | 0.79 | 2 | 12% |
| **and a task names four times as many of the groups that it has read** | 0.59 | 2 | 12% |
| and three times as many of the unread | 0.59 | 2 | 12% |

## Tried, and dropped

| | ns a row |
| --- | --- |
| The pass over the keys in two loops, with its arrays apart, or with both rooms in a word | 2.3 to 4.5, against 2.5 to 4.0 as it is. A table of 2,048 pools was no quicker than one of 8,192 |
| A sketch's registers compared first, and raised only where they must be | 1.8 to 4.6, against 1.8 to 2.3 |
| Rows with no bound leave the pass's loop, and are numbered after it | Kept. It is the 6% of the flat keys above |

Merging sketches by later pages was only argued. It needs no new message, but takes a second round of eight relays, each of which asks every lead.

## What is left

- **The one pass still costs flat keys about a third more than version 3's two, and pairs of addresses a tenth.** The first is 512 KiB of pools that miss the cache. The second is comparing each address with its name's, which exactness needs.
  For a sum that is mostly zeros the keys' holder could skip the pools, but it would have to be told that the unit is zero.
- **`conversations` cannot be bounded at a cell's size.** Its unread rows alone leave a slack of 2.2 times the last winner's sum, with a quarter of a cell's rows. It needs some 2^19 pools, and then a merger of millions of names.
- `top_subscribers` takes two rounds, since a task cannot settle a subscriber that it does not have. So does a top over several cells whose keys differ.
- Mirrors could take a quarter of every large scan from the start, and a holder would have 8.5 million rows. But a relay does not know which mirrors are filled.
- A root still takes in one sketch from each of 64 cells, which is 10 MB.
