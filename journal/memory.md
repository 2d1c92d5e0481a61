# A peer's memory

The targets are 20 MiB when idle, and 256 MiB at most, whatever is asked.

## After a burst

**The problem.** An idle peer may have 20 MiB. A fresh one had 5 MiB, which looked like the end of the matter. But after 1.5
million rows and 28 queries, the median of 14 peers stayed at 75 MiB for as long as it was watched. The caches were the first
guess, and wrong: with purging made immediate, the same peers fell to 10 MiB. mimalloc returns freed pages only while it
allocates or frees large blocks, and an idle peer does neither.

| anonymous memory of the median peer, MiB | after the burst | 10 s later | 30 s later |
| --- | --- | --- | --- |
| mimalloc's defaults | 75 | 75 | 75 |
| `purge_delay` of 100 ms | 60 | 60 | 60 |
| `purge_delay` of 0 | 28 | 10 | 10 |
| defaults, and `collect(false)` every 3 s | 63 | 46 | 15 |

One run each, on a busy machine; the last row is from a slightly later build. We took the last. Purging at once makes every
scan fault its buffers in again; that cost was not measured, as the machine was too busy for timings. Transparent huge pages
are off in all four.

## A first watch, and the allocator

The caches' budgets add up to over 200 MiB, and an append of 63 MiB needs over 100 more. So a peer watched its own total (d0e5dce):
near the limit the allocator purged at once, and beyond it the caches were emptied. That took the peak under four bodies of 63 MiB
from 333 to 193 MiB. It also made long runs collapse ([overload.md](overload.md)), and was removed.

What was the memory? A sampling profile of one peer in the main job, with 120 million rows, found 55 to 127 MiB alive while the
peer had 130 to 270. Of the live part, directories were 37 MiB and the partial results of running queries about 25. So half was the
allocator's: mimalloc keeps a heap for each thread, and compute threads come and go.

| 30 s of the main job, one run each | median peer, MiB | largest |
| --- | --- | --- |
| mimalloc, not watched | 231 | 280 |
| jemalloc, two arenas, pages kept for 3 s | 161 | 208 |

The 19 queries took the same CPU under both, within the noise. jemalloc also gives pages back from a thread of its own, so
nothing has to call it. It stays, with pages kept for 5 s. Nothing enforced the limit then (68faec8), and full rough runs
peaked at 382 to 513 MiB.

## Where it was

jemalloc's sampled profiles of all 28 peers, each at its highest, in 200 s of the rough main job on a machine short of CPU:

| MiB alive | mean | the four largest peers |
| --- | --- | --- |
| all | 216 | 315 to 339 |
| partial results, mostly kept between rounds | about 80 | 47 to 84, or less |
| rebuilding: members' replies, inflated strings, and the cache | about 60 | 134 to 164 |
| directories | about 20 | |
| HTTP connections and waiting bodies | 18 | |

Freed pages came on top: one peer had 361 MiB with 181 alive. Directories, which had been the suspect, were a tenth. Kept results
were weighed by their length while their vectors had room for up to twice that.

## Needing less

- **Directories** are columns of offsets, each in 0, 1, 2, 4 or 8 bytes (36353ff), where a zone had a record of 48 bytes or more. Reading
  them in place from the page cache was not built: every byte read is checksummed, and a mapping would escape that. The first version made
  `top_destinations` 12 to 19% dearer, by fetching five fields for each zone of three lines; decoding a stretch at once (29bdae6) mended it.
- **Encoding** frees each form of a column as it makes the next, and deals strings straight into words.
- **An answer's JSON** is made in chunks, as its batches are freed. Kept results are shrunk to their length.

## One budget

| | |
| --- | --- |
| fixed shares that add up to the limit | a step may need 96 MiB, a body 64 and its rows more, a sort 128. Each would get a fraction of that |
| every user declares its bytes to a pool | most of the peaks above were in buffers that nobody had counted, inside libraries and decoders |
| the allocator's count is the truth, and work asks for room before it grows | chosen. jemalloc has the count at hand |

Only the last was built. Of the 256 MiB, 192 may be in use. The largest cache makes way first, and none if that would not be enough.
Freed pages are given back early only above 240 MiB, and then not again until the process has grown by 16, which is what the first watch
lacked. What failed on the way:

- **Refusing a step that found no room.** The tasks of one large query starved each other, and it was `overloaded` for ever on an idle
  cluster. Such a step now drops its tables, and its task is asked again in legs, as one that proves slow is.
- **Looking at the process only for allocations of 256 KiB.** Messages are made of smaller chunks, and a body took its peer to 281.
- **Measuring alone.** Replies arrive without asking. Folds' states took a lead to 296, and in a rough run a peer reached 313. Room
  is now reserved for a fold's states, and a peer relays two pages at a time.
- **Reserving for a rebuild's ten replies** (475369b). Two minutes of a rough run stayed under 218 MiB in samples 5 s apart, but caches gave up 18 GB
  in all, the rebuilt columns among them. A batch of strings now counts as several of the six that may run at once.

`tests/test_memory.py` sends 14 peers 16 queries or 6 bodies of 63 MiB at once. The largest peer, in MiB:

| | 68faec8 | now | answered at the first try |
| --- | --- | --- | --- |
| 8 million groups of three keys | `too_large` | 239 to 240 | 16 |
| distinct values | 252 | 229 | 16 |
| a sort of 900,000 groups, all at one root | 627 | 236 to 244 | 3 |
| answers of 40 MiB, all at one root | 930 | 227 to 238 | 4 or 5 |
| bodies of strings | 627 to 751 | 239 | 6 |
| bodies of numbers | 239 to 290 | 202 to 212 | 6 |

**Speed.** Two clusters of 28 peers on the same seven cores had the same 30 million rows, 20 million of them from small appends, and were asked each
query in turn, 16 times. New over old, by geometric mean, before 29bdae6:

| | dashboard | adhoc | heavy |
| --- | --- | --- | --- |
| CPU | 0.95 | 0.97 | 1.05 |
| wait | 0.94 | 0.98 | 1.03 |

After it `top_destinations` went from 1.12 to 0.92. `one_subscriber` was 1.2 to 1.55 in three runs, and 0.98 in one without hedges, so the
difference is probably chance rebuilds on a crowded machine. The median peer had 56 MiB for 80. None of this came near the budget.

**In the rough main job,** at full size and length on a quiet machine, the largest peer had 237 MiB. No work was refused room, and the peer whose caches
gave up most gave 579 MB in all. **Short of CPU it still misses.** A run of 50 million rows, half the
appends and 555 queries, with 40% of its CPU stolen, had no wrong or failed answer and a p99 of 23 s. The median peer stayed under 165 MiB, and in all
samples but one the largest under 220. But **one peer reached 308 MiB** for a moment, and nothing had been refused room. It was not profiled. The
likeliest cause is what a member reads and queues for others' rebuilds, which asks for no room, after a freeze or on a slow link. The old code was not
run beside it. A later starved run took one peer to 732 MiB. Voters were then found to send a whole view for every request that waited at a restarted peer
([faults.md](faults.md)), which may have been both; that is mended, and the starved runs were not repeated then. Replies for rebuilds and large pieces now ask for room too:
[bug 85](bugs/85-seen-and-never-traced.md) has what was run.

With a ceiling, freed pages can stay longer. 20 heavy queries, 1.3 s apart on average, on 60 million rows and a noisy machine, one run each:

| pages kept for | page faults a query | CPU a query | median peer |
| --- | --- | --- | --- |
| 5 s | 40,000 | 2.5 s | 31 MiB |
| 30 s | 11,000 | 2.1 s | 49 MiB |

They are kept for 20 s now.

**Also not enforced.** An append that has been let in is finished, since the interface promises that a body of 64 MiB is taken. The parity of
one 64 MiB string is itself over 256 MiB. What is not work or cache, such as a voter's state and clients' connections, is counted, and leaves
less for work, but nothing shrinks it.

## Queries that fill a peer by themselves

An outside check found queries that were `overloaded` on an idle cluster, and took a peer to between 260 and 297 MiB. The budget
cannot tell whose the memory is, so a query's own limit must come first.

- **Strings in a step's tables** were weighed only after each stripe, against 96 MiB. `count(DISTINCT rpad(x, 3000))` kept 60 MB in each
  of ten steps, which starved each other, and one stripe cannot be cut shorter. One stripe may now add 32 MiB of strings, checked after
  each batch. A lower limit on all tables would have refused large stripes of plain numbers.
- **An aggregate at the root** ran in two halves, and DataFusion answers a full pool by copying the first half's groups to the second.
  It now runs in one piece, and gives up. Its strings count twice, since its results are a copy: 119 MB of them had taken a root to 282 MiB.
- **A window's input, and the values of a subquery under `IN`,** are now weighed against their limits as they come.

## Slack under the limit

`tests/test_memory.py` passed 256 MiB in about one run of five. A line was logged at every MiB allocated near the ceiling, with the kernel's count,
the allocator's, and the stack. It showed four causes. The first guess, that work simply took too much, was right for only two.

| what the trace showed | peak, MiB | what was done |
| --- | --- | --- |
| Three columns of 18 MiB each passed the check at 208 MiB resident, since none had been filled yet. Only 110 were in use | 264 | The watch goes by the allocator's pages, used and freed, and no longer asks the kernel |
| Pages leave that count when their purge begins. While the purging thread waited for a core, others took as many again | 259 | They wait for the purge. Far from the ceiling nobody looks, so nobody waits |
| An append's 14 pieces had doubled their buffers, and were then copied whole into messages | 253 | They grow by an eighth, and messages share their memory (`net::Request::shared`) |
| Long answers were collected without asking for room | not known by itself | Each asks after every batch, up to 64 MiB |

The allocator's count leaves out about 10 MiB of stacks and tables, so the ceiling went from 240 to 224 MiB. Lowering it alone would not have done: the
first two causes overshoot by as much as is being allocated. In six runs, three at a time on a machine with three times more work than cores, the queries now peak at
221 to 235 MiB, bodies of strings at 214 to 221, and bodies of numbers at 185 to 219. The highest is a sort at the root, which has its own
limit and asks for no room.

## Idle

Caches of a peer's own disk are emptied after 20 to 40 s without a query or a commit. Fresh peers have 5 MiB. 75 s after a run with 5 million rows
and appends (68faec8, under the profiler), 19 peers had 11 to 14 MiB and **the nine voters 26 to 28, which misses the target.** A voter had 12 MiB alive: 3.5 of
recent changes for followers, 3.5 of Raft's log, and about 3 of state. Another 9 were the rest of the pages that these small,
long-lived objects pin. This was not attacked. Dropping the changes and the log when idle would be the next step.
