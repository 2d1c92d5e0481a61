# A top-k in one pass over its keys

## The problem

By the model, a week of `top_networks` takes a real cell over 0.5 s with nothing wrong, and with `top_destinations` it is 36% of the mix's CPU.
[Screening](screening.md) read the keys twice, numbered the rows that passed by a table, and then numbered them again by rank. It also sent a bitmap of all rows to have them graded.
On a feed that is a bit for each line, because small appends leave padding everywhere. Keys beside their measure were not screened: nearly half of their rows each made a new group.

The aim was half the CPU for both, and half the bytes. **Both are missed.** `top_networks` takes 0.8 of the CPU and 0.78 of the bytes, and `top_destinations` 0.9 of the CPU.

## The floor of the bytes

Computed on a tenth of the feed's rows, with ideal codes for grades and numbers, and a plain bitmap of the rows that are read.

| rows over the unit, ratio between grades | looseness | keys read | rows with no bound | bits: grades, bitmap, numbers, rare keys | bytes a row |
| --- | --- | --- | --- | --- | --- |
| 20%, 4 | 1.33 | 26 | 1.5% | 1.07, 1.16, 1.96, 0.14 | 0.54 |
| 14%, 4, as it was | 1.59 | 29 | 0.7% | 0.81, 1.16, 1.97, 0.08 | 0.50 |
| **10%, 4** | 1.95 | 35 | 0.36% | 0.62, 1.16, 2.09, 0.05 | **0.49** |
| 10%, 6 | 2.48 | 50 | 0.08% | 0.59, 1.16, 2.38, 0.02 | 0.52 |
| 7%, 4 | 2.52 | 50 | 0.18% | 0.46, 1.16, 2.39, 0.03 | 0.51 |

The 20 winners have 42% of this feed's rows. Only to say which rows are whose takes 0.32 bytes a row. So half of 0.71 leaves nearly nothing for proving that no other key wins.

## What was built

One table serves both cases (`aggregate::rounds::screen::tracker`). It is a filter in the manner of Estan and Varghese. A pool has a seat for one key, and an allowance for all its others.
A row costs a multiplication, a comparison and a subtraction, in one line of the cache. Only a row that overdraws the allowance goes to a table of keys.

- **Measures apart.** Each row's cell is noted in two bytes. The likely winners are chosen after the pass, from the whole task's weights, and a row's group number is then a look-up by its cell. Numbers come out in order of rank.
- **Measures beside.** The weights come from the values, and the same pass takes the measures. It is used where a key is an address, a long string or a wide number, since an array numbers the others as quickly.
  If the first rows show that the winners are no common keys, it gives up at once.
- **Seeds are only hashes.** So strings and tuples are compared with the key whose number they get, and a difference sends the task the plain way (`screen::roster`).
- **Rows travel as "all but these"** where there is no filter, and the receiver takes the padding from its own directories (`query::member::lines`).

The steps are new messages of version 4. While version 3 is active no task bounds its rows, and a lead of version 3 is told that screening does not pay. Then a top-k costs what it does with `"screen": false`.

These were only argued:

| option | why not |
| --- | --- |
| Keys first: the measure's holder sums the likely winners and grades the rest in one pass | It saves a reading of the measure, about 7% of the CPU, and 0.3 bits. But winners would be guessed by their rows and not their weights, and the keys' holder would keep state between two calls |
| The prototype's candidates, from the heads of the lanes' dictionaries | It serves only a lone integer column whose lanes have dictionaries, and ranks by rows |
| Seats and candidates from a sample of all stripes | A sample inflates every heap of addresses once more, and misses a burst |
| Pools that only add, with no names | The slack is then the heaviest unread key of each task. That fails wherever tasks have different winners |

## What it does

14 peers of one thread on four cores, with a feed of 19 million rows, three hours of 140 switches. The old and the new program ran side by side on copies of one cluster, and were asked in turn.
They differ only by this change. **The machine had five times as much work as cores, which doubles every time:** the old `top_networks` took 20 ns in a calmer minute.
Figures are all peers' CPU and the bytes between them, for each row, as medians of three to seven. The answers were the old program's, which are DuckDB's.

| | ns before | ns after | bytes moved | bytes read |
| --- | --- | --- | --- | --- |
| `top_networks`, two starts | 43.3, 41.5 | 35.4, 33.2 | 0.71 to **0.55** | 9.2 to 7.5 |
| `top_destinations`, two starts | 38.2, 37.9 | 35.5, 33.8 | 0.01 | 6.5 to 7.3 |
| destinations by their count | 110 | **58** | 0.01 | 4.8 |
| `top_far_bytes` | 64 | 55 | 0.61 to 0.47 | 16.1 to 11.8 |
| `top_talkers`, two starts | 65, 64 | 60, 58 | 0.60 to 0.44 | 14.1 to 10.7 |
| 100 networks by `duration_ms` | 39 | 34 | 1.25 to 0.84 | 9.0 to 7.3 |
| switches by `packets` | 27 | 25 | 1.01 to 0.83 | 3.8 to 3.4 |
| `top_networks_hourly` | 87 | 81 | 2.77 to 2.61 | 19.4 to 17.9 |
| `conversations`, two starts | 155, 144 | *172, 162* | 4.31 to 4.15 | 30 to 27 |
| sources by `duration_ms`, which are few | 42 | *46* | 0.01 | 6.6 |
| flat: source ports by `drops` | 31 | *45* | 0.45 to 0.26 | 8.7 to 6.6 |

**Three shapes cost more CPU.** Where keys are strings, each string that may be a numbered key's is now compared. Where they are flat, most keys overdraw a pool and are entered one by one.

By itself: the short form of rows saves a bit for each line, or 0.145 of the 0.16 bytes (computed). Its CPU was not timed apart. The other bytes and the CPU are the pass's.
Two later changes are not in the table. One row in ten is now over the unit, where one in seven was, and the seats are given out after 8,192 rows and not 16,384.
With them `top_networks` moves 0.54 bytes a row, and `top_far_bytes` 0.44. Their CPU was not timed apart.

## Tried beside it

| | |
| --- | --- |
| Three orders of the pass's loop: as built; both rooms in one word, so that no store's address waits for a load; two loops | 2.5, 2.8 and 2.7 ns a row with 8,192 pools, and 3.3 to 4.6 with 32,768. It stays as built |
| Our own LZ4 decoder, for `message_search`, a seventh of which is the library copying padding a byte at a time | 0.26 to 0.30 ns a byte against 0.36 on padded text, but 0.55 against 0.35 on plain text. It was dropped |
| **Weaving and squeezing four numbers at a step,** with the prototype's shuffles of 128 bits and its table for `deposit` | Kept, and below |

A lane in tiers, in ns a value, as the least of 60 runs, twice. The loops are written once, over `eights::STEP`. The choice is still made when the program is built, and ARM has no shuffles yet. No whole peer and no Atom was timed.

| | decode | select 44% | a range | pack numbers |
| --- | --- | --- | --- | --- |
| `x86-64-v2`, before | 2.5, 2.3 | 3.2, 3.2 | 1.8, 2.1 | 5.1, 5.5 |
| `x86-64-v2`, after | 1.5, 1.2 | 1.9, 1.5 | 1.7, 1.8 | 3.1, 2.5 |
| AVX2, whose loops compile as they did | 0.52, 0.41 | 0.59, 0.44 | 0.40, 0.31 | 1.2, 1.2 |

## Wrong guesses

- **That the prototype's 8.6 ns was within reach of a better pass.** Pooling was 17% of the old query, and the second reading with its numbering about 20%. The rest is flat: three lanes read, checked and widened to 64 bits,
  the kernel at 16%, allocation at 5%, and no caller of `memmove` over 1%. The prototype has 32-bit values, no padding squeezed out, and no steps.
- **That the winners of `top_destinations` are common keys.** The nineteenth has four rows, one of which is 25 million packets. It is complete in no task, so every task takes a second pass, which filters again.
- The first version compared every string and tuple with the roster, and `conversations` took 14% more than before. A sieve of names, and comparing only the rows in seats, took back next to nothing.

## What is left

- Batches of 32 bits, and grading a lane while it is packed.
- A second pass filters its rows again, though the lead had them.
- A key that first comes late in a task is not complete, so a top by hour takes a second pass where it took none.
- `subscribers_by_app` sends a relay 160 kB from each lead. A lead's share of a page is at least 512 KiB (`pages::share`). A lower floor would spread the sketches over eight relays, for a second round. That needs real machines to judge.
