# Aggregates, windows and joins over millions of groups

## The problem

95th-percentile billing sums each switch's bytes for each five minutes, and takes a quantile of those sums. All inner groups came to the root before
DataFusion saw any, so it was `too_large` from about 1.8 million of them. A month of 9,000 switches has 80 million.

## The design

| option | |
| --- | --- |
| Pages by a hash of the outer key, with the *passes* of [many-keys.md](many-keys.md) | Each pass scans all rows. The tasks' groups take 2.4 GB at this size, so ten leads would need six passes, and twice the rows would cost four times as much. Not built |
| Leads push their groups to peers that keep them | A peer that dies loses a part of every task, so all are scanned again. Not built |
| **Each task deals its groups once, and its lead keeps the blocks** | Chosen. A request still names its task in full, so a lost lead costs only its own tasks, and hedges and moves work as before |

| who finishes a range | |
| --- | --- |
| The root | One core would merge 80 million groups. It remains for regions that read a subquery's answer or join under the aggregate, for rollups, for results over 2 MiB a range, and for any range whose deputy fails |
| The relay, with the outer aggregate in our own form | It would need windows, joins and all aggregates a second time, and with several cells no relay has a whole group. Not built |
| **Any peer, which is sent the statement and plans it again** | Chosen. The same operators run as at the root. A digest of the plan guards against two peers' reading it differently |

- **Small queries are asked what they always were.** The first page is the usual one, with a hint. Its cut is a sample, which tells how many groups there are. The same sample lets a root refuse after one page what it would have refused after 64 MiB.
- **Skew.** A second round adds up what each of 4,096 buckets weighs, so a heavy key gets a range of its own. If one bucket is too heavy, the next way is tried: `GROUP BY region` falls back to ranges of all keys, whose states are merged. That scans again.
- **Ties.** Where ranges end depends on who is down. So each sort in a range sorts by all its columns, and the collected rows are sorted too. Whether a query goes by ranges depends only on its number of groups, but for a sample that errs by a fifth, which is six standard deviations. Which *way* it takes can differ if a bucket is just at its limit.
- **What a root may collect.** At first it was 96 MiB of rows or 40 of states, beside two ranges of its own. The root's memory then ran out before either limit, and the refusal named neither. It is now 64 and 16, beside one range.

## Measurements

`tools/billing.py`: 100 million rows in 80 million groups, on 14 peers of one thread, without hedges, on a very busy machine. Every answer equalled DuckDB's.

| the 95th percentile | cores | all peers' CPU, s | DuckDB's | wait, s | fullest peer, MiB |
| --- | ---: | ---: | ---: | ---: | ---: |
| first version, 8 days | 2 | 13 | 7 | 7 | 216 |
| first version, 31 days | 2 | 49, 60 | 21, 24 | 26, 61 | 220, 224 |
| with tables that stay in the cache, 31 days | 12 | 39, 39 | 24, 23 | 4.5, 4.4 | 213, 224 |

So time grows with the size and memory does not, and about 1 GB moves. **The aim of no more CPU than DuckDB is missed.**

We had expected DataFusion's part to be the largest. It was about 5%. In the first version 22% went to hash tables of a million groups, 13% to gathering each block from all over a task's vectors, and 18% to the kernel, mostly for page faults.
Three changes followed. They were built together, so their gains are told apart only by the profiles:

| change | CPU s before | after |
| --- | ---: | ---: |
| A task forgets the groups of a time bucket that its rows have left, and a range is merged a few buckets at a time: numbering | 13.4 | 4.8 |
| Each stretch of 32,768 groups is sorted in place before the blocks are taken: gathering and sorting, roughly | 8.7 | 5 |
| What the smaller tables spare the kernel | 10.6 | 3.4 |

The table of recent keys that a top-k uses would not do: it gives a new number to each row of a run of equal keys, and a switch's rows come in runs.

## What is left

- The profile is now flat: numbering 13%, copying and clearing 11%, and nothing else over 5%. A group is copied about ten times between its row and its quantile. Keeping a key packed in one word from the task to the merge, and a sum in one word and not three, should save most of that.
- A rollup is read whole at one relay before it is dealt, so it must fit there.
- An exact quantile with no inner key among the outer ones brings all values to the root. Histograms over several passes of the ranges would answer it.
- An outer key that is computed from an inner one, such as the day of a five-minute bucket, splits nothing.
- Each range asks every task. That is at most 4,096 small requests for a task, and was not measured beyond 100 tasks.
- Only the percentile of sums was timed. The tool's other five queries, the mix's `billing_region`, several cells, and losses at the full size were not run. The tests lose four peers under 3 million rows.
