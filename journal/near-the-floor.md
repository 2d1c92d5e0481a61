# Bringing the cost of a row nearer its floor

## The problem

On a real cell the heavy class is two thirds of all CPU, and everything queues behind it. Its queries took 8 to 18 times a computed floor
(0.1 ns a stored byte, 0.2 a value, 0.5 for each key or measure of a selected row). The target was 0.3 of DuckDB's CPU as a geometric mean over the
28 scans of [both mixes](../docs/benchmark.md#the-cost-of-a-row), and none above DuckDB's.

**It is missed.** The mean went from 0.63 to 0.53 by the changes here, and to 0.48 with screened top-k. Five scans are above DuckDB's first run, and six above its second.

## How it was measured

14 peers of one thread on two cores, 40 million rows of seed 11, warm caches, a window of 166 hours with ragged ends. Every binary opened the same files, which were
written before zones were cut at minutes. Figures are all peers' CPU in ns for each row of the window, medians of three or seven, or one query where that took over 3 s.

**The machine had 3 to 15 times as much work as cores. The same binary varied by 15 to 25% between starts**, so a smaller difference in one query says nothing. There were no hardware
counters. Shares of a profile (`perf record -e cpu-clock`) were steadier, and are given where the time could not tell.

*Before* is 786362e6, and *after* 9adbcb67, asked in turn. *Screened* is 875891b1, ten minutes later. DuckDB 2.0.1 was run twice, an hour apart.
Every exact answer's integers equalled DuckDB's.

| query | before | after | screened | DuckDB |
| --- | ---: | ---: | ---: | ---: |
| top_subscribers | 19.1 | 11.9 | 12.1 | 44, 44 |
| top_networks | 22.6 | 20.9 | 28.3 | 20, 24 |
| top_destinations | 30.4 | 26.6 | 24.2 | 94, 82 |
| subscribers_by_app | 15.4 | 11.5 | 10.2 | 14, 13 |
| exact_p95 | 8.6 | 6.1 | 6.2 | 15, 14 |
| slow_flows | 11.7 | 7.2 | 7.5 | 12, 11 |
| loss_to_network | 6.6 | 4.4 | 4.8 | 10, 6.6 |
| one_switch | 2.4 | 1.9 | 1.7 | 4.8, 3.4 |
| one_subscriber | 1.5 | 1.2 | 1.2 | 3.4, 2.8 |
| worst_ports | 35 | 31 | 32 | 36, 30 |
| weak_optics | 35 | 25 | 25 | 40, 35 |
| message_search | 99 | 98 | 100 | 107, 118 |
| packets_by_app | 25 | 23 | 20 | 27, 23 |
| udp_by_vlan | 10.4 | 7.9 | 7.4 | 14, 14 |
| subnet_apps | 8.2 | 5.9 | 5.5 | 70, 65 |
| who_reached | 4.5 | 3.2 | 3.1 | 28, 28 |
| subscriber_peers | 1.8 | 1.5 | 1.5 | 2.9, 2.8 |
| five_minutes | 18.7 | 18.5 | 18.4 | 15, 18 |
| small_packets | 19.2 | 19.9 | 18.4 | 12, 9.4 |
| top_talkers | 94 | 92 | 57 | 183, 137 |
| top_far_bytes | 101 | 82 | 54 | 185, 159 |
| conversations | 327 | 359 | 110 | 554, 430 |
| active_by_day | 22 | 14.5 | 13.6 | 100, 85 |
| distinct_far | 237 | 223 | 236 | 153, 117 |
| scanners | 24 | 21 | 19 | 83, 65 |
| billing_region, **`too_large`** | 62 | 61 | 53 | 36, 29 |
| billing_switch | 3.1 | 3.3 | 2.7 | 6.1, 4.4 |
| top_networks_hourly | 46 | 43 | 44 | 46, 34 |
| mean ratio to DuckDB's first run | 0.63 | 0.53 | 0.48 | |

`tools/row_cost.py`, which asks the two engines in turn, gave 0.58 for *after*. That is DuckDB's second run. Screening makes `top_networks` move 0.6 bytes a row and not 2.0, and over loopback that costs more CPU than it saves.

| other data, as the same mean | before | after |
| --- | ---: | ---: |
| default families, no index or rollups, 10 million rows | 0.98 | 0.89, with 15 above DuckDB |
| only appends of 65 rows, 4 million rows | 1.85 | 1.86 |

Both are small, so a query's fixed cost and each task's own table weigh far more, and no task is long enough to gain. The small appends are spread over a week, so each spans hours and has several zones,
which a real feed's do not. One run of them showed 0.81, with every query halved, even those that no change touches. It did not repeat. We suspect its estimate of the idle peers' CPU.

## What was changed, and what each gains

### Long tasks

A holder's dozen tasks each built, scored and hashed a table of nearly all the keys. Now a task aims at 4 million lines where the types of its keys suggest few values
and no column travels. Nor is a scan of up to three tasks cut into the four stand-ins' classes beforehand. That happens when a holder is out, by the code that small scans already used.

By itself, on one binary (the switches are in 9522a041):

| lines in a task | top_subscribers | subscribers_by_app | exact_p95 | top_destinations | distinct_far |
| --- | ---: | ---: | ---: | ---: | ---: |
| 1 million | 16.4 | 15.9 | 7.5 | 26 | 217 |
| **4 million where keys are narrow** (addresses stay at 1), two starts | 9.2, 10.0 | 8.7, 10.5 | 4.9, 6.2 | 23 | 191 |
| 4 million for addresses too | | | | 29 | 167 |

This is the largest gain here. Addresses keep short tasks: a top of them gets no better, and a distinct count would hold some 60 MB in a step (computed) for a fifth less.

The other design was for a lead to join the tasks of its batch, even across groups. It knows its own cores, and would keep one table for all. But the joined result needs a name that a later round finds
after any hedge, and a step's request names one group. It was not built. A prototype had 6.7 ns with four tables and 5.3 with one, so a fifth may be left there.

What it costs:

- **A peer of several cores has fewer tasks to spread over them.** With one group, a heavy query may now use one core of each holder and not four. That was not measured.
- A holder that stalls after a long task has ended, but before its lead has replied, has that task done again by stand-ins. Before, the lead found it among its kept results. Only argued.
- A lead that fails over by itself would ask one stand-in for all four million lines, which for long strings passes the 128 MiB that a step may fetch. We noticed that by reading, after the tests had passed. Such a step now says at once
  that it is too long (`query::memory::to_fetch`), and so does any fetch of several stripes that passes the limit, which used to end the query. No test is large enough to reach either.

With a holder frozen in mid-query `top_subscribers` took 1.55 s of CPU against 1.57 before, and `top_networks` 1.27 against 1.29. With holders killed in mid-query the latter took 0.95 and 1.38 against 0.77 and 1.36. One run each, and all answers equalled the calm ones.

### A small integer key is its own number

Where numbers go to no other peer, a lone key below 2^20 indexes the sums directly (`aggregate::state::grouping`). We had expected to need a bitmap of the keys that occurred. But a sum's cell already counts its rows,
so any count or sum of a column without NULLs tells. At the first key that does not fit, the groups are packed and the usual index takes over.

In `top_subscribers`, numbering and adding were 33% of 20 ns, and adding and packing are now 25% of 12. So about 3.5 ns went, a part of which belongs to the longer tasks. It was not timed without them.
Sums used to spill into a vector for the first groups, which were the busy ones. Now any group may be busy, so they spill into a map.

### Unpacking

- **A range is tested on tiers without weaving them.** Most tiers are settled by their base and width, and the verdicts are spread through the tiers' bits by `pdep`. For one code of a dictionary only one tier is unpacked.
  It was measured only with the other changes of 2543b253, which these queries do not use: `slow_flows` went from 7.8 ns to 7.2 and 7.5, and `loss_to_network` from 5.1 to 4.4 and 4.8. Those are different starts, and within their noise.
- **Selected numbers are squeezed eight at a step** before they are widened. `Block::select` was 12.4% of `udp_by_vlan`, and with the squeeze is 6.8% of less. [scanning.md](scanning.md) found nothing in a table of places, but that still fetched each value by itself.
- **Up to 64 numbers are picked from tiers together**, with each tier's header read once. Picking went from 3.9% of `slow_flows` to 2.5%. Its weaving did not fall, since that was the filters'.
- **A selection keeps its count**, which was 1 to 3% of every query. **A thread keeps its rooms for unpacking**, and a lane that was checked once is not parsed twice: 1 to 2% each, by the profile before.
  Rooms that outlive a scan could show one family's values to a peer that forges the counts of tiers, so a weave whose counts do not add up gives zeros. A test forges each byte.

### Smaller ones

| change | by itself |
| --- | --- |
| IPv6 addresses are gathered in one pass, and strings' starts are found only if asked for | about 9% of `top_destinations` became 4% |
| a `FILTER` that is a range is tested on the packed lane; NULLs are squeezed once for all measures of a column | `weak_optics` 35 to 25 ns, the two together |
| merges size their hash tables first, and a large table's slots are touched ahead | nothing that we could see in `distinct_far`; `worst_ports` 33 to 28, within the noise |
| zones' times are walked in bulk, with no branch | nothing that we could see, even on small appends |
| a test of several numeric columns goes a batch at a time | nothing that we could see in `small_packets` |
| a sketch's ranks come from a float's exponent, in a loop of their own | at most 1 ns of 11. The registers are the same |

## Wrong guesses

- **That the processor would not let loads pass stores,** since a loop of nine instructions took 1.4 ns a row. Alone it takes 0.5. The cores were shared with their siblings, so what counts there is the number of instructions.
- **That hashing in a loop of its own would free a sketch's registers to overlap.** They stayed at 44 to 47% of the query, because the compiler then counted leading zeros in vectors, with 28 instructions for four rows.
- **That batches which fit the first cache would help.** With 2,048 and 1,024 rows all six queries tried were slower, by about as much as starts differ. They stay at 4,096.
- **That many small savings would add up to a half.** They added up to a sixth. The profiles are flat: outside the sketch and the sums no function has 15%.

## What is left

| where | what limits it | what might help |
| --- | --- | --- |
| every scan | copying from the page cache and checking are 10 to 25%, and values are widened to 64 bits | 32-bit batches. Mapping files would turn a disk's error into a signal |
| `slow_flows` | `bytes` is read for the filter and again for the sum, 2.3 of 8.7 bytes a row | one pass when a holder has both steps |
| addresses | hashing, naming IPv6 and LZ4, none over 13% | codes kept for each holder: a prototype took 6 to 8 ns. It needs a stored form, or more memory than a peer has, and was not begun |
| `distinct_far` | each value is inserted into a table at the task, the lead and the relay | sets sorted by hash, so that a page is a range and a merge is linear |
| `billing_region` | three million inner groups are collected at the root | the outer aggregate in pages by its key |
| `small_packets`, `five_minutes` | a column travels, and copying it is the largest entry | fewer copies between a message and the socket |
| `message_search` | LZ4 and its copies are half | |
| small appends | zones at a window's edges are judged one by one, up to a third of a narrow query | judging them in bulk |
