# A top-k across families that bounds first

The pass over the keys has since been replaced: see [one-pass.md](one-pass.md). The grades and the rounds are as described here.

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

## What it does

14 peers of one thread on two cores, over loopback, with 40 million rows of a seed that the model had not seen. Bytes between peers and all peers' CPU, for each row; medians of three.
The machine had several times as much work as cores, so **the bytes repeat, and the CPU is good to a quarter or so.** Every answer equalled the old version's.

*Ranked* is the second change by itself (`"screen": false`): group numbers go in order of frequency, in up to four tiers (`pack::Skew`), wherever that saves three bits a row.
Both of the later columns also have the longer tasks and cheaper scans of the same day.

| | before: bytes, ns | ranked | ranked and screened |
| --- | --- | --- | --- |
| `top_networks` | 2.02, 22 | 1.37, 27 | **0.57**, 25 |
| `top_talkers` | 4.50, 105 | 4.50, 99 | **0.32**, 51 |
| `top_far_bytes` | 4.41, 110 | 4.41, 91 | **0.47**, 48 |
| `conversations`, one commit earlier | 13.5, 350 | 13.4, 353 | **4.1**, 97 |
| `top_networks_hourly` | 2.50, 49 | 1.82, 48 | **0.96**, 37 |
| networks by `duration_ms` | 2.00, 21 | 1.36, 27 | 0.73, 19 |
| switches by `packets`, one commit earlier | 1.35, 15 | 1.35, 14 | 0.28, 32 |
| flat: source ports by `rtt_us` | 1.92, 29 | 1.79, 21 | *2.20, 38* |
| few keys: apps by `packets` | 0.64, 11 | 0.64, 9 | 0.64, 7 |
| `packets_by_app`, which is no top-k | 1.28, 28 | 1.28, 21 | 1.28, 22 |

With one peer frozen, after a restart. The first query is one run. A rebuild moves 3.4 to 3.9 bytes a row either way, so the second pass over a rebuilt column fetches nothing again.

| bytes, ns | ranked: first | later | screened: first | later |
| --- | --- | --- | --- | --- |
| `top_networks` | 5.2, 66 | 1.44, 23 | 4.5, 84 | 0.60, 35 |
| `top_talkers` | 7.8, 116 | 4.37, 91 | 3.9, 102 | 0.33, 59 |

**For a key of integers it trades CPU for bytes.** Each holder reads its column twice. In three pairs of runs `top_networks` took 1.1 to 1.5 times the old CPU, and switches twice.
Over loopback a byte is cheap. On the cell it cost 3 to 7 ns and its time on a link, and the gap to `top_subscribers` suggests far more. So it is on by default.
**That was not measured on real machines:** `bench --no-screen` is there to do it.

## Wrong guesses

- We had added up 14 ns a row for `top_networks`. The first version (the commit "Bound a far top-k first") took 32, against 19 before. Hashing and pooling were 4.5 of that, and writing tiers 2.9.
  Splitting eight numbers at a step took the tiers to 1.0. One multiplication in place of the whole hash took the pools only to 3.5.
- We then blamed loads that wait for earlier stores, and tried three other orders of the loop. All took 3.7 to 4.1 ns. A plain sum in each pool takes 1.7, but names no key.
- With no peek, a top 5 of 20 apps took 27 ns and not 12, and 300 VLANs 26 and not 12. They were graded and pooled, and then numbered whole. With it they cost what they did.
- A winner by a few huge rows is complete in hardly any task, so the second round read all keys again. The keys' holder now keeps each row's pool for 5 s, unless the key is a column of integers.
  That took `conversations` from 7.8 bytes to 4.1, and from 140 or 170 ns to 97. For `top_talkers` it gained less than runs differ by.

## What is left

- `top_talkers` takes 51 ns where 15 was hoped for. A column of addresses is opened three times, and each time its whole heap of IPv6 addresses is inflated, even for a row in a hundred.
- Keys in two families still bring one raw column to the other's holder. That is 3.7 of the 4.1 bytes of `conversations`. Sixteen bits of a hash would do, but the rounds name groups by a hash of the whole key.
- Computed, at a cell's 1.14 billion rows the last winner of `conversations` has a 30,000th of the total, which is about a pool's share. Bounds would fail there, and exact scores follow after two wasted rounds.
- Many flat keys pass the peek. They cost a quarter more bytes and nearly twice the CPU. The root could remember that for a job's next asking.
- Choosing the pools from a larger peek would let each holder read its column once. We estimate a quarter less CPU, for a step that keeps state between two calls.
- Not screened: `max` and `min`, ascending sums, a ranked measure with a `FILTER`, and keys in the measure's own family. A plain `GROUP BY` of few keys gains nothing: 20 apps would go from 5 bits to about 3.8, which is not worth its time.
