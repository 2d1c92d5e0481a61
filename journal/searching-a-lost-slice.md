# Searching a lost slice

The stash and the stand-in's Bloom filters have since made way for [mirrors](mirrors.md). The sieve serves the stripes that have none.

## The problem

With one holder frozen, a look-up of one subscriber moved 232 MB at 114 million rows, where it moves 0.1 when calm. The stand-in rebuilt the whole column to find a few rows. The [stash](stash.md) makes the second such query free,
but in a fleet some holder has always just frozen, so the first is what counts.

## What was built

**A sieve modulo small primes** (`code/src/sieve.rs`, `rebuild/src/sift.rs`). Parity is an integer sum, so its equations hold modulo any prime. Modulo 2, 3, 5 or 7 the code is not MDS, and some sum of its four equations has only three to five terms.
The stand-in finds the shortest that avoids whoever is out. Members send their symbols modulo the primes that need them, and about one line in 30 is left to be rebuilt as before. The sieve only ever drops rows that fail, and the real test still runs on the rest.

- It begins with one stripe, and stops if over two fifths pass. `dst_port = 443` would otherwise pay for the sieve and for the column.
- It is not used under 16,384 lines, nor for labels, `SMALLINT`s, booleans and strings on the heap, nor for what the stand-in has already.
- A member that fails, stalls or lags is taken out, and the sieve is worked out again.
- **A wrong guess:** that four primes are enough. With four members out one equation is left, and in the first test with four out no sieve was found. It then goes modulo 31, from all nine. Over 98% of the 3,770 cases of up to four losses now have a sieve.

**Bloom filters at the stand-in** (`rebuild/src/summaries.rs`). A holder skips stripes by its own filters, which die with it. The other slices' filters prove nothing about the lost one, so the stand-in must have been sent it beforehand.

| when a holder sends it | |
| --- | --- |
| as it makes it | Filters are dropped after 20 idle seconds. A lone look-up would then move up to a byte a row each time, more than the sieve costs in the rare failure. Not built |
| stored in the parity fragments | A new format, and disk for every column. Not built |
| **once it has spared the holder a read** | Only columns that are searched again and again. Chosen |

That is the one thing that moves ahead of a need. It says which values a stripe may have and not in which rows, and it goes to a slot that may decode the family. It is not counted in any query's `network_bytes`, and we did not measure it: at most two bytes for each distinct value of a slice.
A wrong filter would hide rows, so its message has a digest, and filters from before a `recover` are not believed.

**Only the selected rows.** A stand-in rebuilt whole lanes from a quarter of the rows on, or a sixteenth if any column was a `VARCHAR`, even one of labels. Now that takes three fifths, or a sixteenth with a real heap. What it rebuilds for a quarter or more stays in its memory
with its bitmap, and serves any subset.

**Tags before heaps.** A few strings used to bring their whole zones, in case they had bytes on the heap. Now their tags come first, and zones only for stripes where one does. Without that the sieve gains nothing on addresses, since every zone has a line that passes.

## What it gained

14 peers, 40 million rows, one frozen, just after a restart and three calm runs. MB between peers, then all peers' CPU in ms. One run each, and every answer equalled the calm one. Bytes repeat; the CPU is a little too low throughout
([why](ends-of-a-window.md)), and varies by a third. "After" has zones of minutes too.

| | first, before | after | later, before | after | by |
| --- | --- | --- | --- | --- | --- |
| `one_subscriber` | 81.8, 601 | **2.6**, 197 | 0.1, 84 | 2.7, 146 | filters and sieve |
| the same, after one calm run | | **13.5**, 418 | | 13.5, 329 | sieve alone |
| `one_switch` | 52.1, 530 | 4.4, 262 | 1.1, 127 | 4.4, 177 | filters and sieve |
| the same, after one calm run | | 10.0, 363 | | 10.0, 311 | sieve alone |
| `loss_to_network` | 61.3, 863 | 15.1, 836 | 2.6, 364 | 15.1, 667 | sieve |
| `who_reached` | 131.7, 1,332 | 10.6, 549 | 1.7, 219 | 10.6, 463 | tags first, sieve, perhaps filters |
| `top_subscribers` | 175.2, 1,895 | 92.5, 1,482 | 2.5, 596 | 0.7, 497 | selected rows |
| `slow_flows` | 142.2, 1,781 | 126.2, 1,503 | 23.0, 733 | 21.7, 670 | |
| `exact_p95` | 41.6, 903 | 38.7, 934 | 18.4, 513 | 16.9, 508 | |
| `top_destinations` | 186.9, 2,772 | 184.7, 2,566 | 2.0, 1,050 | 0.6, 913 | |
| `one_subscriber`, four frozen, after one calm run | 350.7, 2,820 | 99.7, 1,855 | 0.6, 172 | 52.4, 1,064 | sieve alone |

Scaled to 114 million rows, a cold `one_subscriber` moves 38 MB by the sieve alone and 7.5 with filters. The old code's 81.8 scales to the 232 that was measured.

## What it costs

**Later queries.** A sieved column is never stashed, so each search pays again, in bytes and in up to twice the CPU of a warm one. With four frozen it is six times. One rebuild was worth 6 sieves of `one_subscriber`, or 30 with filters.
Likewise selected rows serve only their own slice, where whole lanes served the next straggler too. A column that some other query has stashed is still used. We chose the worst case over the mean, and have not compared the two under a long rough load.

**A bug that came with it.** Scattering rebuilt lines asserts that each has a value, but a ring fetches nothing of a lane that must be zero. A few rows of a table of two families then panicked the query. The crate's tests
had only nullable, wide columns. The SQL fuzzer found it before any release.

## Not done

- **A cheaper moved byte.** A whole rebuild still adds 7 to 9 ns of CPU for each byte. Of the added CPU the stash has about a seventh, copying a tenth, the code's arithmetic 6% and inflating heaps 3%. Nothing stands out.
- **The order of conjuncts.** `slow_flows` would move about 30% less with its range before its common port, by a prototype. The stand-in could learn that from the first stripe, as the sieve does.
- **Heaps.** `top_destinations` rebuilds all of `dst_ip` for 30% of its rows, and so all of `packets` too. Columns of one step could choose separately.
- Lists of integers, subnets and IPv6 addresses get no sieve.
