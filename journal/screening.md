# A top-k across families that bounds first

## The problem

`top_networks` was 4% of the queries on a cell of 140 machines, and nine of its ten slowest. Alone it took 1,800 ms, and `top_subscribers` 470,
though over loopback they cost about the same. Its key and its measure are on different peers, so a group number of 16 bits travelled for every row.
With addresses as keys it was worse: every distinct key of every task travelled too, and was first put in a table.

## The floor

The winners' sums must be exact, so the measure's holder must learn which rows are theirs. The top 20 networks have 37% of the rows, and
saying which takes 2.4 bits a row: **0.30 bytes**. That is 0.20 for `dst_ip`, and 0.02 for `src_ip`. Whatever proves that no other key wins comes on top.

## The options, computed first

On 14 million of the benchmark's rows, for a top 20, with ideal codes. *Looseness* is the sum of all rows' bounds over the sum of their values.
A row with no bound is numbered and measured, and was charged 38 bits for its number, key and state. The candidates are those whose bound reaches the last winner's sum.

| `dst_asn` by `bytes` | looseness | candidates | bits: bounds, unbounded rows, candidates' rows | bytes a row |
| --- | --- | --- | --- | --- |
| as it was | | | | 2.0 |
| group numbers at their entropy | | | 9.6 | 1.2 |
| one bitmap, of the largest 5% | 2.9 | 56 | 0.29, 1.89, 3.50 | 0.71 |
| one bitmap, of the largest 8% | 1.8 | 31 | 0.40, 3.02, 2.85 | 0.78 |
| **five grades, each 4 times the last, 14% over the first** | 1.6 | 30 | 0.80, 0.27, 2.81 | **0.49** |
| the same, 20% over the first | 1.35 | 25 | 1.07, 0.58, 2.62 | 0.53 |
| the same, 30% | 1.16 | 22 | 1.44, 1.38, 2.48 | 0.66 |
| eight grades, each twice the last, 14% | 1.4 | 26 | 0.93, 0.27, 2.66 | 0.48 |

| bytes a row | one bitmap of 5% | five grades | eight |
| --- | --- | --- | --- |
| `dst_asn` by `duration_ms` | 0.77 | 0.55 | 0.54 |
| `dst_ip` by `bytes` | 0.55 | 0.37 | 0.38 |
| `src_ip` by `bytes` | 0.34 | 0.17 | 0.18 |

Finer grades gain nothing, and would tell more to a holder that is blind to the measure. So there are five.

These were only argued:

| option | why not |
| --- | --- |
| Bounds in the first round, and the candidates' rows in the second | It is the table's last column exactly, but both holders read everything in both rounds, and every straggler is met twice. **Letting each task choose its own candidates** costs a few more of them, and the second round stays a look-up |
| A round on a sample, to choose the candidates | It reads the measure once and not twice. But a sample misses the single rows that make a top talker, and then a third round reads everything |
| The measure's values, rounded, to the keys' holder | In half of the slices it is blind to them, and small values would arrive exact |
| Pools alone: 16 bits of each key's hash to the measure's holder | It saves the table of keys, and no bytes for `dst_asn` |
| No bounds by key: the sum of all small rows as slack | The last winner has 0.6% of the total, so nearly a third of the rows would be numbered |
| Keeping the numbers that a job was sent | Only the cold cost counts, and it would be 16 MB a peer for each key and window |

## What was built

A task first *peeks* at 8,000 keys, and goes the plain way if a few keys have nearly all rows. Otherwise the measure's holder grades the rows.
The keys' holder adds up their bounds in 32,768 pools, each with Misra and Gries's one counter, so it builds no table of keys.
It lets through the rows of the heaviest pools and those with no bound, and the ordinary numbering and fold run on what is left.

The rounds of [top-k.md](top-k.md) hardly changed. The unread rows answer as one more task would, with leaders and a slack, and those add up as before.
Three things are new at the root:

- It used to fetch `2 * limit + 128` groups at once, which cost nothing. Now a group that is not complete in some task costs that task another pass. So replies say how much of each
  excess is only a bound, and the root fetches just those that can reach the rest.
- If the slack is too great, bounds get a deeper attempt, unless the unread rows alone are to blame. Then come exact scores, and then pages.
- A job is not screened if a measure could fail on a row that would be left unread. Whether a query fails must not depend on its route.

Nothing in the choice of pools or units can change an answer. Only complete groups are fetched, and a task that lacks one, or has lost its result, reads that pool's rows.
Values that cancel, and NULLs that sort first, take the plain way. A few negative values do not matter, since a grade is an upper bound.

MEASURED
