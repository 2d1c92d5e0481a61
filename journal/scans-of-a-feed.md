# What the scans of a feed still cost

## The problem

On a feed, the scans of both mixes should take 0.5 of DuckDB's CPU with none above 1.5, and untuned queries 1.0 with none above 2.5. A test of the hour [pruned nothing](cliffs.md#what-stands-in-the-way).

**All four targets are still missed.** The changes here mend three cliffs. They gain nothing in the mixes that we could measure.

## Where it stood

14 peers of one thread on three cores, with 18.7 million flows and a million errors in the window, from three hours of 140 switches. The program was fully optimised, and every answer equalled DuckDB's.
**The machine had about ten times as much work as cores,** which slows both engines, and not alike. These are single runs of `tools/row_cost.py`, as our CPU over DuckDB's.

- **Both mixes, 0.77:** `top_talkers` 3.42, `small_packets` 2.80, `message_search` 2.09, `worst_ports` 1.75, `distinct_far` 1.54, `loss_to_network` 1.37, `top_networks_hourly` 1.31, `billing_region` 1.27, `subscribers_by_app` 1.20, `active_by_day` 1.01, `packets_by_app` 1.01, `top_networks` 1.01, `billing_switch` 1.00, `weak_optics` 0.93, `five_minutes` 0.90, `subscriber_peers` 0.62, `slow_flows` 0.59, `udp_by_vlan` 0.59, `one_subscriber` 0.58, `exact_p95` 0.48, `one_switch` 0.48, `top_subscribers` 0.45, `subnet_apps` 0.43, `conversations` 0.39, `scanners` 0.35, `top_far_bytes` 0.32, `top_destinations` 0.31, `who_reached` 0.08.
- **The fourth untuned set, 1.08:** `anonymised` 6.32, `last_seen` 3.05, `documentation_range` 2.88, `fading` 2.11, `counters` 1.89, `network_hoppers` 1.82, `logins` 1.74, `busiest_minutes` 1.66, `quic_share` 1.63, `hosts_by_vlan` 1.51, `slowest_of_apps` 1.31, `throughput` 1.20, `rtt_bands` 1.10, `quarter_hours` 1.03, `broadcasts` 1.00, `packet_means` 0.98, `acknowledgements` 0.94, `family_of_apps` 0.91, `resolvers` 0.89, `ipv6_blocks` 0.86, `spread_of_sizes` 0.79, `mail_or_relay` 0.78, `tail_of_networks` 0.74, `pairs_of_networks` 0.65, `mice_and_elephants` 0.60, `labels_of_apps` 0.60, `usage_percentiles` 0.50, `without_giants` 0.47, `ssh_targets` 0.42, `eighths` 0.28.

Earlier runs on other feeds gave about 1.0 and 1.24. No change of ours is known to explain the difference.

The mean of the 28 scans' profiles, over all peers, is flat:

| | percent |
| --- | ---: |
| unpacking, picking and testing lanes | about 18 |
| copying from the page cache or a socket, and the checksum | 9 |
| the rest of the kernel | 8 |
| the allocator | 5 |
| `memmove` and `memset` | 4 |
| the largest loop of grouping or measuring | 1.5 |

So halving the CPU takes fewer bytes and fewer steps for a row, which means another stored form. The narrowest queries read 4 to 9 bytes for each row of the table, since [every block has rows of most switches](sealing-small-appends.md).

## What each change gains

The old and the new program ran side by side on copies of the feed, and were asked in turn. Figures are medians of three, in ms of all peers' CPU.
**The new one had `opt-level=1` in the crates with no loop over rows, and the old one did not.** Three queries that no change touches took 1.06 to 1.09 times as long.
The changes came in one build, and are told apart by the queries that they touch.

| change | query | old | new |
| --- | --- | ---: | ---: |
| a test of the hour is judged by the zones (`query::member::hours`) | `by_night` | 740 | 146 |
| a memo's strings get their words once, and not in each batch | `anonymised` | 3,590 | 1,210 |
| | `eighths` | 1,329 | 1,177 |
| a test that no IPv4 address or label passes drops those rows while they are packed; `LIKE` and `starts_with` say when that is so | `documentation_range` | 1,011 | 537 |
| `IS NOT NULL` is tested on the packed flags; small integers are divided in vectors | `rtt_bands`, which has both | 356 | 268 |
| | `fading`, which has the first | 51 | 49 |
| a batch of fetched rows is one copy | `five_minutes` | 431 | 404 |
| | `throughput` | 384 | 408 |
| counts of few groups have four copies | `mice_and_elephants` | 7.6% of the profile | 3.1%, but its time was 1.14 of the old |
| IPv6 addresses are named with no call for each | `last_seen` | 858 | 859 |

In single runs, 92 untuned scans without `DISTINCT` took 0.94 of the old CPU, and none over 1.2. Among them `source_prefixes` took 0.45 and `ports_of_switches` 0.38.
**The 28 scans of the mixes took 1.05,** from 0.86 to 1.30. That is about what the lighter build costs, so it shows neither a gain nor a loss. Both programs gave the same rows for all of them.

The table's last three changes are within the noise. A test of one column is now shown 16,384 rows at a time and not a stripe, which was not timed by itself.
In a last run of `tools/row_cost.py`, `anonymised` took 2.0 times DuckDB's CPU, `documentation_range` 1.8, and `last_seen` 2.8. `by_night` still takes 25 times, at 7.3 ns a row against 0.3. That set has now been tuned for, so the next judgement needs a fifth.

## Wrong guesses

- **That a trial could use the step's own predicate.** It is tried on the empty string, which is no address. The error ended the predicate's memos, and `family_of_apps` took 5.4 times as long. No test of answers shows that, and the comparison of all queries did.
- **That the allocator's share was batches too large for its thread caches.** With caches of up to 64 KiB, ten scans took 1.00 of their time.
- **That a decoder of LZ4 with a shuffle for each match would win,** since copying overlaps by bytes is 11% of `message_search`. On eight real heaps it took 0.79 to 1.22 of the library's time. It was dropped, [again](one-pass.md#tried-beside-it).
- **That screening always pays.** `top_talkers` has 6,000 keys, and takes 0.7 of the CPU with `"screen": false`, but moves 3.4 times the bytes. `top_far_bytes` takes twice the CPU without it. The rule stays.

## What is left

- A feed's stripe has some 20 zones that cross an hour, so keys by the hour read the whole time column. Reading only those zones might save a quarter of `active_by_day`, and less of two others (estimated from profiles).
- A sketch's registers wait for their own stores when keys are skewed: an eighth of `subscribers_by_app`.
- The heaps of `errors` are padded to 165 bytes a row, and all of that is unpacked.
