# Joining a full routing table

**The problem.** 1.2 million prefixes did not fit 16 MiB. With half as many, a longest-prefix query over 272 flows moved 370 MB and took 10 CPU-seconds, every time.
[The join](lookups.md) dealt nested networks into layers, made a map for each layer and column, cut those into parts of 1 MiB, and sent every part with every request.

Figures are from `tools/routes.py`, as of commit 80fad5c5: 14 peers on two cores of a busy machine, a made-up table with the Internet's lengths, flows by Zipf's law, and answers checked.
The new binary had its upper crates at `opt-level` 1, so its CPU times are too high. Each is one run, or the middle of three.

| | before, 600,000 prefixes | now, 1.2 million |
| --- | --- | --- |
| load | 1.0 CPU-s | 2.0 CPU-s, with `--replace` |
| longest prefix of 272 flows, first query | 11.4 CPU-s, 380 MB | 3.9 CPU-s, 122 MB |
| later queries | 10 CPU-s, 373 MB | under 0.06 CPU-s, 0.01 MB |
| the same, spelt with `<<=` and `masklen` | `too_large` | 0.01 CPU-s, 0.01 MB |
| longest prefix of 2 million flows, top 10 | 37 CPU-s, 656 MB | 2.1 CPU-s, 0.67 MB |
| every matching prefix of 2 million flows | 17 CPU-s, 136 MB | 17 CPU-s, 18 MB |

The last row gained no CPU: it is still a scan for each level of nesting, and each parses every address twice. Its second run passed a limit of 45 s while the two cores were shared with other work.

## Three changes

They were built together, so what each gains is read from the rows above, and was not measured by itself.

**A map of prefixes.** The general map takes about 39 bytes for each range (computed). The new one keeps each prefix's start, length and parent: 9 bytes for IPv4 and 21 for IPv6, or 13 MB in all. A column is
a plain array by the prefix's number. One map serves every layer and both spellings, and nothing is cut into parts. That is the gain of the first query, and of the CPU for 2 million flows.
Flattening the networks into ranges that do not overlap would be about as small, but cannot answer `<<=` for an address with a mask, or give a second match.

**The root remembers the maps,** by the table's version and the expressions that made them, and reads the table a page at a time. That saves 2.5 to 4 CPU-s and 53 MB a query, which is what a new spelling costs.

**Large maps travel by their digests.** That saves the other 69 MB of the first query, about 5 MB for each peer. It also serves joins by equality.

| who gives a peer the map | against it |
| --- | --- |
| It reads the table itself | 53 MB for each peer, from 14 holders |
| The root | 9,000 copies from one link |
| The sender, after a reply of "I lack it" | Every caller needs a second try |
| **The peer asks its sender** | One more request, in chunks of 128 KiB |

The digest is SHA-256. Any reader can have a map made from `VALUES`, and with a weaker hash could plant one under the name of another's.

## The limit

We first raised it to 64 MiB. The tests that fill a table and then read it whole got `too_large` at the default `memory_mib`: a root holds the rows twice while it sorts them.
At 40 MiB they are answered, with a peak of 252 MiB, of which 69 were the pages of that large binary. So the limit is 40.

The root also reached 259 MiB after three spellings of one join, since it unpacked the same map once for each. It now uses the copy that is unpacked already.

## Peak memory

The steps of `test_a_full_routing_table_is_sent_once_and_answers_through_four_losses`, in MiB of `VmHWM`. The binary was built at `opt-level = 1`, and 74 to 78 MiB of the root's figures are its pages.

| After | Root | Largest other peer |
|---|---|---|
| One spelling of the longest prefix | 201 | 138 |
| Both spellings | 228 | 170 |
| A join with every match | 234 | 177 |
| An aggregate over the whole look-up table | **293** | 177 |
| Four losses, and a query at a new root | 293 | 242 |

Every answer was right. A release build peaked at 290 and 308, of which 98 were its own pages, so it kept to 256 MiB of private memory. A root now drops its maps before it reads a table of over 20 MiB whole, and that step peaks at 266, with 84 of pages.
The test had held `VmHWM` to 256, and never passed. The limit is on private memory, so it now takes off the program's pages.
At first it took off only those that were mapped before the first query, and failed at 257. The queries map 42 MiB more.
In five runs that sampled `RssAnon` every few ms, the private peak was 178 to 199 MiB. The test's figure was at most 6 MiB under that.

## What is left

- A join by equality, or by subnet and an equality, still reads the whole table at the root and makes its maps for each query. They are only not sent again.
- Not run: a voter with a year's catalog. It has about 48 MiB for work. A member needs about 25, but making the maps takes more than 48 (estimated), so as a root it should refuse.
- Not run: several cells.
