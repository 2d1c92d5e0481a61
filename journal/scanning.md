# What the raw routes cost

## The problem

The heavy queries set the mix's p99, and profiles showed them bound by CPU: 20 to 40 ns for each row of the table. Little
of that was arithmetic. Most was cache misses, page faults (2.7 µs each on this virtual machine), and a fixed
cost for every slice of every stripe, of which a week has 3,700.

## Before and after

100 million rows and 3 million appended later, 28 peers on 16 cores, week-long queries one at a time, no appends meanwhile.
Before is 7f80785. Two starts of each, alternately, on the same files; each figure is the mean CPU or the median wait of six
queries, in ms. The other 16 cores were full, and the last start's waits are worse than its CPU explains.

| | CPU before | wait before | CPU after | wait after |
| --- | --- | --- | --- | --- |
| `totals` | 286, 305 | 25, 26 | 183, 177 | 18, 30 |
| `bytes_by_hour` | 210, 231 | 17, 18 | 142, 148 | 15, 20 |
| `apps_in_region` | 197, 192 | 17, 18 | 133, 137 | 15, 18 |
| `one_switch` | 338, 393 | 28, 33 | 204, 204 | 20, 23 |
| `busiest_switches` | 347, 387 | 37, 36 | 290, 275 | 34, 38 |
| `rtt_percentiles` | 230, 263 | 22, 26 | 199, 167 | 22, 27 |
| `duration_histogram` | 146, 167 | 14, 19 | 125, 108 | 14, 20 |
| `errors_by_day` | 79, 102 | 12, 12 | 87, 85 | 13, 17 |
| `worst_ports` | 260, 276 | 32, 33 | 200, 185 | 27, 32 |
| `weak_optics` | 299, 322 | 27, 31 | 225, 200 | 24, 24 |
| `message_search` | 907, 962 | 80, 85 | 456, 435 | 42, 50 |
| `top_subscribers` | 2319, 2496 | 173, 195 | 2045, 1911 | 163, 247 |
| `top_networks` | 3251, 3001 | 236, 230 | 2609, 2250 | 185, 243 |
| `top_destinations` | 3703, 3399 | 267, 257 | 3160, 2954 | 240, 262 |
| `one_subscriber` | 362, 363 | 32, 33 | 261, 233 | 25, 39 |
| `slow_flows` | 933, 911 | 72, 70 | 940, 721 | 71, 90 |
| `loss_to_network` | 659, 635 | 53, 51 | 667, 593 | 55, 64 |
| `subscribers_by_app` | 2077, 2109 | 158, 154 | 1580, 1319 | 122, 114 |
| `exact_p95` | 1086, 999 | 92, 84 | 982, 858 | 85, 73 |

That is a tenth to a third less CPU for most, and half for a text search. `slow_flows` and `loss_to_network` gained little or
nothing. We had hoped for twice as much on the heavy class.

## Reading less

- **Blocks, not lanes** (aaa3a00). A selection reads only its blocks. Their checksums are not on disk: they are taken from
  the first checked read of the whole lane, so the format did not change.
- **Zones by their hours** (aaa3a00). Late rows put zones of any hour anywhere, so a directory lists them by hour.
- **Open stripes are packed as they grow** (97dfb45). A query copies full blocks and packs one. In a profile of the mix
  under full appends, joining pieces was then 0.3% of the CPU.
- **Strings are tested by their packed tags** (97dfb45, 819c461): equality, short lists, subnets, and `LIKE '10.1.%'`, which
  went from 637 to 30 ms. `LIKE '%word%'` searches the whole heap at once.
- **Lanes that lack a value are skipped** (f4fb823). The holder makes a Bloom filter of a lane after a long search of it
  found nothing, and keeps it in memory only. Filters written at sealing were not built: they would cost disk for every
  column, and most are never searched. The price is that the first such query after a start is slower. It helps only where
  values cluster by append, as a switch's subscribers do.
- **What a rollup leaves goes to the tasks alone** (f4fb823). All 14 used to sum the few whole zones of an edge hour, from
  blocks that the tasks read anyway. We could not show the gain apart from the noise.

## Staying in the cache

One core, a million rows with the skew of `dst_asn` (37,000 groups), the median of 15 in ns a row, on a busy machine:

| step | | | |
| --- | --- | --- | --- |
| key to number | 4-byte cells 4.7 | **2-byte cells 2.4** | |
| adding to a sum | 24-byte cells 4.2 | 16-byte cells 3.8 | **8-byte cells 2.2** |
| a HyperLogLog register | store if greater 8.2 | **always store 3.8** | |
| numbering with inserts | no branch 11.3 | a branch 5.4 | look first, then insert 6.0 |

So an array starts with short cells, and a task's sum shares one word with its count (`state/running.rs`). Rows come in
batches of 4,096, since a stripe's vectors pushed the table out of the cache. Leaders are picked in one pass, and later rounds
sieve by 16 bits of each key's hash. Together (9a54c08) these took a quarter off `top_subscribers`, `top_networks` and
`subscribers_by_app`. Sketches travel at half a byte a register: 19 MB for a query instead of 38.

## Pages

One relay merged a first page of 1 MiB from each of 120 tasks while the others waited, and then only two pages flew at once.
Now a first page that must be cut is an eighth of that, and the rest are sized for eight to fly (819c461). Waits in ms, two
queries each:

| | before | after |
| --- | --- | --- |
| `count(DISTINCT dst_ip)` | 2,943 | 1,686 |
| distinct subscribers by region | 421 | 282 |
| top subscribers by mean | 563 | 457 |
| 400,000 groups under `HAVING` | 390 | 428 |

It saves no CPU, and the last row costs a quarter more. The first still takes 20 s of it: each task builds a table far larger
than the cache, and sends every distinct value. Partitioning by hash before numbering is the next thing to try.

## Memory that outstays its query

A task's partial result was kept for 20 times as long as it took to make, so heavy queries in a row each faulted in fresh
memory. When peers began to purge at once above 144 MiB (memory.md), `top_destinations` went from about 50,000 faults
to 240,000, and from 2.8 to 4.1 s of CPU. Now a result is kept a quarter as long after any round but its first, and purging
started at 176 MiB, until it was removed. The two were not measured apart. The largest peer then peaked at 165 MiB. If a round stalls for longer than
that, the next one scans again.

## Larchmont's families

20 million rows, one start each; CPU in ms, and MB between peers. *By subscriber* is the example's schema. *By far end* keeps
the measures, `app` and `direction` with the far end's address instead. *Default* declares no families.

| | by subscriber | by far end | default |
| --- | --- | --- | --- |
| `top_subscribers` | 547, 1 | 667, 36 | 699, 36 |
| `top_networks` | 574, 40 | 378, 1 | 557, 40 |
| `top_destinations` | 707, 1 | 656, 1 | 797, 25 |
| `subscribers_by_app` | 364, 6 | 457, 25 | 460, 25 |
| `exact_p95` | 280, 0.2 | 246, 0.2 | 258, 0.2 |
| `one_switch` | 101, 0.1 | 127, 0.1 | 122, 0.1 |
| `slow_flows` | 215, 0.1 | 254, 0.9 | 257, 3 |
| `loss_to_network` | 181, 0.3 | 131, 0.1 | 168, 0.2 |

`bytes` can sit with the subscriber or with the far end, and whoever loses it pays 20 to 50%. The two come out about even,
so the schema stays. The default is at most 28% worse than the hand-made one.

## Sums by hour

Without a rollup, summing one column by hour took longer than summing three whole. Late rows cut small appends into runs of a
few lines, and each run sought and unpacked its block anew. Lanes with short runs are now unpacked once. On 40 million rows,
in two alternating starts each, the median went from 61 and 60 ms to 39 and 44.

## What did not help

- **Huge pages.** Faults fell a hundredfold, but the kernel's time rose: `top_subscribers` took 230 ms against 147, and a peer
  that had answered four queries had 76 MiB against 32.
- **Larger tasks.** With 40 tasks instead of 120, `top_subscribers` took 133 ms against 161 and `top_networks` 147 against 166.
  But `top_destinations`, the slowest, took 246 against 219, and 40 tasks would not fill 32 cores evenly.
- **Listing selected places by a table**, a byte of the bitmap at a time, was within the noise of the plain loop.
- **Pooling keys by hash in a first pass**, with no table, and scanning again for the heavy pools, was costed and not built.
  Reading the addresses is nearly a third of `top_destinations`, and would be done twice.

## What is left

A dashboard query still takes 100 to 300 ms of CPU. About 80 of that is paid by the smallest, for some 200 calls; the rest is
spread thin over the slices of the stripes that have late rows at the window's edges. Only waking threads stands out.
Fewer calls would help, and faster kernels would not: see [short-queries.md](short-queries.md).
