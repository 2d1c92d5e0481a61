# Mirrors

## The problem

A filter, a key or a top-k needs the one peer that holds those columns of a slice. Without it, a stand-in fetched ten slices to rebuild one. With one holder frozen, the first week-long query took three to
eight times the CPU of a calm one, and moved 100 to 200 MB where it had moved 0.2. Hedging had lost three times because the hedge cost that much. The [stash](stash.md) made only the second such query cheap,
and in a fleet some holder has always just become slow.

So each slice now has a further copy, which is there before anybody needs it. That reverses [bug 83](bugs/83-fetching-ahead.md) for this one case, and invariant 2 says so.

## Where a mirror goes

| rule | |
| --- | --- |
| any slot that may see the family | It would be shown something new, and could not rebuild what it lacks. Not built |
| any parity slot of the family | With three families, 24 of 120 such places hold another family of the same rows. Not built |
| **a parity slot that has no other family of the slice,** as a holder or as a mirror | Chosen. The slot may decode the family anyway, and no disk gets two families of a row |

`layout::mirrors` searches for the table when it is first needed, in a few milliseconds at most. Its tests go through every case.

| families | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| slices with a first mirror | none | all | all | all | all | 99% | 75% |
| with a second | none | all | 99% | 76% | 33% | 1% | none |

Any two mirrors of a team have a lead between them. A mirror and another family's *holder* may have none, and a third peer then leads. That trades against spreading a slice's four classes over several slots, which is what makes a hedge quick.
With three families:

| weight of a pair without a lead | such pairs, of 240 | slices on 1, 2, 3 and 4 slots |
| --- | --- | --- |
| 0 | 45 | 0, 8, 17, 5 |
| **3** | 39 | 0, 8, 18, 4 |
| 10 | 27 | 0, 14, 16, 0 |
| 100 | 12 | 2, 24, 4, 0 |

## Why not keep them in the stash

That was the first plan, since the stash was encrypted already. But a scan from it cost 1.4 to 1.7 times a holder's CPU, and we had blamed the cipher. In a profile of `top_subscribers` with every slice from a stand-in, decrypting was 2.5% of the samples,
or 6% of what the holders needed. The aggregation itself took as long as at the holders. The rest was copying, switching threads, and checking every block of every lane again. The code shows why:

- It read and checked whole lanes, where a holder reads only the blocks of the selected rows.
- All of a step's lanes were brought into memory first, on another thread. So long tasks were asked in chunks, each with its own table of groups.
- It had no Bloom filters and no late rows in memory.
- Its index had an entry for each column of each slice, and `erase` was one more thing that every deletion had to remember.

**So a mirror is read as a fragment.** Its file has the layout of a sealed fragment, under a layer that decrypts 4 kB at a time (`store::Cipher`, which a query's spilled groups now share). It shares the directory of the peer's own fragment.

**And it belongs to that fragment.** The store's index drops a stripe's mirrors in the one function that replaces, condemns or removes its fragment. So versions, second slots, `recover` and expiry need no rule of their own.

The index takes about 100 bytes a file (computed), and a mirror has one file or two. A switch with 2,200 stripes in 35 days has 5,500 mirrors, so about 1 MB. Larger stripes make that less.

## Filling

The mirror asks, and the holder sends. A holder that pushed would have to learn of each restart, move and rotten file. The holder checks its file's checksums and stamps the bytes with its slot and the stripe's full name.
The digests from the encoder cover a whole slot, so they cannot vouch for one slice.

With a backlog, the holder first sends only the columns that steps have read there. The others follow in a second file, which gives way sooner on a full disk.

Fourteen peers on four cores filled 1,289 MB for 42 million rows in 20 s. That took 25 s of CPU, which is 0.6 µs a row, mostly in the kernel and in copying. The mirrors were 59% of the fragments' bytes.

**Two mistakes.** Room for a reply was first set aside as for a rebuild, which guesses six symbols for each string: 96 MB for three copies of large stripes. And two starts on the same data ended with 4,380 and 4,338 wanted mirrors, and none pending.
By the code, a peer could plan by a view that still lacked the last stripes, and then not look again for a minute. It now looks whenever the number of stripes changes.

## What it gains by itself

14 peers of one thread on four cores, 42 million rows, week-long queries one at a time, before the scheduler was replaced. The machine was busy with other work, so the waits say little. All peers' CPU in ms, then MB between them.
"First" is one run, and the others are medians of five or three. Every answer equalled the calm one.

| one holder frozen | calm | no mirror: first | later | mirror: first | later | later, its files not cached |
| --- | --- | --- | --- | --- | --- | --- |
| `one_switch` | 90 to 109, 0.0 | 491, 10 | 453, 10 | 169, 0.1 | 90, 0.1 | 119 |
| `one_subscriber` | 70 to 74, 0.0 | 505, 14 | 482, 14 | 138, 0.0 | 79, 0.0 | 101 |
| `slow_flows` | 290 to 304, 0.1 | 2,242, 138 | 827, 23 | 458, 0.1 | 342, 0.1 | 373 |
| `top_subscribers` | 615 to 651, 0.2 | 2,053, 103 | 700, 1.8 | 791, 0.2 | 688, 0.2 | 772 |
| `subscribers_by_app` | 481 to 542, 1.5 | 1,671, 112 | 490, 2.1 | 674, 1.7 | 522, 1.7 | 615 |
| `top_networks` | 1,164 to 1,389, 23 | 3,319, 182 | 1,379, 24 | 1,492, 23 | 1,525, 23 | 1,609 |
| `top_destinations` | 1,184 to 1,207, 0.2 | 3,634, 198 | 1,245, 0.3 | 1,479, 0.3 | 1,310, 0.2 | 1,392 |

"Later" without a mirror is served from the stand-ins' memory, for a minute. The first query at a mirror opens its files, reads whole lanes to learn where their blocks are, and here also had to go to the disk.

**One read,** by `crates/rebuild/examples/mirroring.rs`: a slice of a stripe of 1.6 million rows, cached, unpacked and nothing more. The least of 200, in µs.

| | all rows | one in 100 | one in 20,000 |
| --- | --- | --- | --- |
| 20-bit integers: holder, mirror | 86, 159 | 51, 115 | 15, 28 |
| strings | 526, 586 | | 112, 177 |

So a mirror adds 0.18 ns for each byte, or 0.45 for each row of such a column. That is 5.5 GB a second. The scans above take 7 to 30 ns a row over their columns, so a step at a mirror should cost about a tenth more than at its holder.
A processor without AES instructions would pay far more. Nobody has measured one.

**Cold mirrors.** Only hedges read mirrors, so they leave the kernel's cache first. With their pages dropped before each query, the seven took 95, 68, 226, 415, 365, 678 and 498 ms. Cached they took 48, 36, 169, 284, 254, 668 and 415,
and a first rebuild 174, 198, 838, 766, 681, 1,390 and 1,143. So on this solid-state disk a cold mirror keeps over half of the gain. A step reads its lanes one after another, so a slower disk would keep less. Reading ahead is not built.

**With faults and little memory.** 14 peers with a budget of 96 MiB, 12 million rows, 400 queries at four a second, 19 freezes and two deaths, and no appends: none was wrong or failed, and no peer had over 65 MiB private.
The mirrors took 0.22 bytes for each byte of CSV, beside 0.39 for the rest.

**Repair is not slowed.** Refilling an empty disk there took 7.8, 7.7 and 7.4 s without mirrors, and 7.3, 7.8 and 7.9 s while all peers were fetching theirs.

## One or two

A holder and one of its mirrors are frozen together. The first query, CPU and MB:

| | one mirror | two |
| --- | --- | --- |
| `one_subscriber` | 377, 7.3 | 100, 0.0 |
| `slow_flows` | 1,267, 71 | 421, 0.1 |
| `top_subscribers` | 1,290, 53 | 609, 0.2 |
| `subscribers_by_app` | 1,067, 59 | 452, 1.6 |
| mirrors on disk, MB | 1,289 | 2,579 |
| filling: seconds, CPU-seconds | 20, 25 | 39, 51 |

The second mirror removes what is left of the rebuilding, at twice the price. With it a table of under 35 days takes 2.2 times its fragments. The default is one. How often two absent peers share a slice depends on the cell, and one group on one machine cannot show it.

## What went, and what stayed

| | |
| --- | --- |
| the stash | Gone. Stripes without mirrors lose it: a second straggler of the same group pays for a rebuild again |
| Bloom filters at the stand-in | Gone, so mirrors are the only thing that moves ahead of a job. A mirror makes its own filters. Without mirrors, after six calm searches, `one_subscriber` moved 14.2 MB with that code and 14.2 without. [Earlier](searching-a-lost-slice.md) they had once cut 13.5 MB to 2.6, and old stripes lose that |
| the sieve | Stays. It is why `one_subscriber` moves 14 MB of stripes without mirrors, where a whole column was 82 |
| relief | Stays, and is idle where there are mirrors. It only shortens waits, which these four busy cores could not measure. A slice's rebuilding now begins at its two or three mirrors' slots and not at all four, so it has more to do on old stripes |

## Repair reads them too

Repair asks a stand-in for each slice of data, and a stand-in reads its mirror. With three families two slots store no parity, so such a slot can be repaired from mirrors alone, and a stripe with nine fragments can get its tenth.
Nobody designed that. A test that needed an unreadable stripe found it, and now runs without mirrors. The fragment is checked against its digest like any other, so we kept it, and promise nothing.
