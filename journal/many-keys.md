# Millions of groups under a HAVING, or ordered by a formula

## The problem

Top-k by bounds ([top-k.md](top-k.md)) serves an order on one count, sum or extreme. Any other query collected all its groups at
the root before DataFusion saw them, and over 64 MiB of them were `too_large`. Yet they arrive in pages, and a group is complete in its page.

## At the root

| option | |
| --- | --- |
| Stream the pages through DataFusion's operators | Its plan is run again with smaller batches when strings are long, so its input must be kept. Joins and shared stages read it twice too |
| Filter at the relays | A group is complete only when all cells have been merged |
| **Carry tests and sort keys down to the aggregate, as our own expressions** | Chosen. They stay in the plan as well, so whatever cannot be carried down is simply left out |

What is not carried down is a test or a formula with a subquery or `random()` in it. `HAVING sum(x) > (SELECT ...)` on millions of keys is still
`too_large`. Two readers of one CTE that filter it differently now gather it twice.

## At the holders

The test has 8 million rows, each a group, on 14 peers: 800,000 groups in a task. An integer sum takes 8 bytes a group there, and an exact sum
of doubles about 100. With the root mended, the first was answered and the second ran out of time. The cause was the same each time we
looked: tasks were computed again for each of about 200 pages. A trace of each round's batches showed five reasons, one behind the other.

| why | the remedy |
| --- | --- |
| A peer had more partial results than it may keep, so each page pushed out what the next one needed | The first page says how much the fullest peer has. The rest of the hashes are taken in *passes* of 40 MiB a peer, and a task keeps only its pass |
| A task that is too large is asked again in chunks, but every page first asked for it whole | The lead remembers that it was too large |
| A chunk that took 10 ms was kept for 250 ms, and the slowest task of a round took seconds | It is kept for 10 s if its page was not the last |
| Eight pages fly at once, and each computed what all had missed | One computes, and the others wait |
| A holder that was once done without stayed so for the rest of the query. On a busy machine ten leads had dwindled to three after 55 pages | Only a pass's first round decides that |

We had guessed only the first. Two other ways to pass over the keys were weighed and not built. If each lead chose for itself which hashes
to keep, pages would be cut at every lead's own boundary, and shrink. Dropping other passes' rows before the measures are taken would
save their time, but a sum is the smaller part of it unless it is of doubles.

| 8 million groups, without hedges | before | all peers' CPU | between peers | the fullest peer |
| --- | --- | ---: | ---: | ---: |
| top 10 by a ratio of two integer sums | not possible | 5.1 s | 97 MB | 154 MiB |
| `HAVING` on an integer sum and a sum of doubles | not possible | 33 s | 932 MB | 240 MiB |

One run each. In `tests/test_memory.py`, with hedges and on a machine with six times as much work as cores, such queries took 8 s and 36 s, and peaked
at 173 and 240 MiB.

## What is left

Every group still crosses the network, and each pass scans every row. Jobs with an exact distinct count or quantile take no passes, since their
other rounds need the whole partial result. A `HAVING` turns top-k by bounds off, even where most leaders would pass it.
