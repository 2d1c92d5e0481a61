# 85. Failures under heavy load that were seen and never traced

**Partly fixed.**

Four failures were seen on earlier code. Each has now been tried again, on peers that were pinned to a few cores of a busy machine, beside loops that burn CPU, or stopped and continued many times a second.
That showed four bugs, which are fixed: [195](195-long-strings-on-their-way.md), [196](196-pieces-pile-up.md), [197](197-answer-after-the-timeout.md) and [198](198-recover-drops-the-last-append.md).
What is left could not be brought about, and so has no test: the voters that stayed out, and the very peaks of memory that the benchmark once had.

## Starved peers took 308, 610 and 732 MiB

On 14 peers, one at a time was starved, stopped by turns, or given a slow link or disk, also with three or four others frozen. Each load ran for 8 to 25 s.

| load | code | largest peer, MiB |
| --- | --- | --- |
| 40 clients with heavy queries over numbers and short strings, 6 runs | 5201993 | 226 to 241 |
| 13 or 14 writers of bodies near 60 MB, 7 runs | 5201993 and f3b1eb3 | 222 to 283: bug 196 |
| 12 clients, strings of 300 bytes, 3 runs | f3b1eb3 | 239 to 270: bug 195 |
| 1 or 12 clients, strings of 30,000 bytes, 4 runs | f3b1eb3 | 735 to 999: bug 195 |
| the same, 5 runs | with the fixes | 212 to 221 |
| the loads that had reached 283 and 270, twice and once | with the fixes | 224 and 238; 223 |
| the rough benchmark on 28 peers and 6 cores: 8 million rows, and three times the queries that they could answer, for 50 s | with the fixes | 218, and no wrong answer |

**Not shown:** that these were the causes then. The benchmark has no long strings and few large pieces. Its starved runs had more rows and lasted far longer, and were not repeated at that size. They may have met the whole views that voters
used to send ([memory.md](../memory.md)), which was mended before.
By reading, these still ask for no room: small pieces and replies, a member's term in a ring, and requests that are still arriving.

## Queries were still open 20 s after the end

That needs no bug: the timeout is 30 s, and the benchmark's clients ask again after it. In the overloaded run above they were at it for up to 85 s.

So single requests were timed, with a timeout of 3 s, from 8 or 40 clients, half of them at a starved root. One was answered after 15.6 s, which is bug 197. With the fix the latest reply came after 4.3 s, from the root that ran
a tenth of the time. No work outlived its query: a second after each of four loads no statement was running, no more rows were scanned, and the 14 peers together took under a tenth of a core.

## Two voters did not come back

On 18 peers, under appends, 1 to 6 voters at a time were killed and started again after up to 11 s, on whole, old and empty disks. Meanwhile the leader, two or five others, or the returning ones themselves ran for a tenth to a seventh of the time.

| code | cores | rounds | what came of it |
| --- | --- | --- | --- |
| f3b1eb3 | two, beside 2 loops | 63 | 204 restarts, each ready within 12 s. All 27,928 acknowledged rows were there once |
| later | one, beside 3 loops | 19 | each ready within 6 s. The run ended when its shell's hangup killed three stopped peers |
| later | a sliver of one | 7 | Three rounds took 18 to 43 s, in which at most 9 appends were committed. All came back, and all 236 rows were there once |

**Not shown:** a voter that stays out under a leader that goes on committing ([voters.md](../voters.md)).

## Three of the catalog's fault tests timed out

All of `catalog/tests/faults.rs` ran at once, which is about 400 peers.

| cores | runs | what came of it |
| --- | --- | --- |
| two | 4 | all passed |
| two, beside 6 loops | 4 | one test failed in its set-up |
| one, beside 5 or 6 loops | 3 | one failed in its set-up, and one lost a row: bug 198 |
| one, shared with still more | 8 | most tests timed out or did not finish. In the two runs that were timed, they got 0.5 and 0.9 of a core between them |

The set-up gave its first command one try of 5 s, though `no_quorum` is a fair reply while elections go on. It now sends it again, as a client would.

So the timeouts can be had by starving. In the run with half a core, no test ended in 85 s. That looks like plain want of CPU, since an election's timeout is fixed, but the single timeouts were not traced.
Which three tests had timed out at first is not known.

## 1,000 peers

Two runs of the rough benchmark on 1,000 peers on one busy machine, with the fixes for memory, had 10 peers frozen by turns. They had 395 freezes and 12 deaths, 5 with the disk emptied. All 424 answers were right, and no query failed or was refused.
The tables had 2.3 and 0.4 million rows, since the loading was cut short. An earlier try, on f3b1eb3, got about two cores, took almost no appends, and was given up before any query.

## A bulk load on 140 machines of one core

In [three loads](../a-cell-with-mirrors.md) of 1.14 billion rows the largest peer took 219 MiB with 80fad5c5, and 258 and 377 with mirrors. The mean was 50 to 53 in all three, and no append failed.
Two later loads with 76da1be2 had 791 and 241, with the same mean. Their logs were not kept.
Fetching mirrors is bounded, by our reading. No query's run passed 227.

Pieces of under 512 KiB took no turn (`append::deliver::turns`), and those of a bulk load are about that size. So we stalled one disk of 14 for 8 s, under 156 appends with pieces of about 400 KB.

| | the member while its disk stood still, MiB | at most | appends refused |
| --- | --- | --- | --- |
| before, 5 runs | 62 to 66 | 111 to 136 | 34 in each |
| with turns, 2 runs | 29 and 30 | 77 and 108 | none |

Beside other clusters the stall lasted 22 to 33 s, since more syncs had queued at the slow disk. The old code then refused up to 34 appends, and the new one up to 58, whose 25 s had run out.

Now each piece of 64 KiB or more waits for its turn. A writer sends smaller ones at once while the member owes it answers for under 128 KiB, and asks for a turn beyond that. A cell's writers can so have about 34 MiB at a member, on the way or waiting.
No message changes. A postman's letters take no turn, since it refuses mail for a member that lags. The tests are in `append/tests/turns.rs`.
Refusing pieces when they arrive was the other option, and was not built: it bounds neither those that are half received nor those that wait to be decoded.

**Not shown:** that this was the cause. A stalled disk alone cannot explain 791 MiB, since the store refuses pieces beyond 48 MiB. The turns also bound the pieces that wait before the store, as at a member that has no core.
The filling of mirrors beside the appends is still a suspect.

With turns for pieces of any size, a load still had one peer at **512** MiB, against a mean of 50. Its log said nothing. One more lead is untried: a turn lapses after 3 s and its piece is still taken, so a member that reads slowly can be sent any number.

One of twelve starts of all peers there [never came to rest](../a-cell-with-mirrors.md#a-start-that-failed). That was not traced either.

**What is left.** Under heavy load, two voters have failed to come back after a restart, and starved peers have taken up to 732 MiB against a limit of 256. Two ways past that limit are mended. Neither failure can be reproduced, so a cause may be left.

## Starved members

A member that lacks processor time [falls behind with its seals](2180-each-seal-waited-for-later-receipts.md) without a bound, and each unsealed stripe takes memory there. Eight queries of very long strings with four peers dead [all timed out](1132-unsteady-tests.md) on starved cores.
Both tests now have cores of their own, so neither shows this any more. `test_appends_do_not_outrun_the_seals_of_one_slow_member` shows the first with a slow disk: over 4,000 stripes are unsealed within 20 s.
Only refusing appends would bound that where no other peer can take the member's place, and a stripe takes about 6 KiB. So it is left.

## A very costly query repeats its first pass

If a query's keys are cheap and its measures take seconds for each task, the keys are scanned about twice. Where a memo has made them cheap, the whole query was a third to two thirds slower than without memos ([the runs](../steady-tests.md#a-long-query-whose-first-pass-became-cheap)). The answers were right.
It is not the hedges: with them off, each row was scanned 3.34 times against 2.13. A step that proves lengthy fails its whole task (`member::pace`), whose chunks then begin at the first step.
Asking only that step in chunks would end it, and needs a lead that can cut a step's rows and numbers by stripe. `tests/test_costly_measure.py` shows it.

## A lone query that was called overloaded

A lone `HAVING` over 3 million keys with seven aggregates got `overloaded` in 4 of 16 tries, on a machine with five times as much work as cores. An independent tester of queries saw it before [2620](2620-running-query-is-refused.md) was fixed, and it may be that bug.

## A join that passed the memory once

In one whole run, `test_a_join_that_can_never_fit_is_too_large[correlated]` saw a peer at 266 MiB, against 256. The query builds a table of 11 million rows, and is refused.
In 203 repeats with the same binary, 155 of them beside busy loops and pauses, the peak was 219 to 228 MiB. In 204 with 33ec00b9 it was 215 to 228.
The excess over the usual peak is about four bytes for each of those rows, so one array may be allocated before it is weighed, for less time than the test's 5 ms between samples. That is a guess. The test and its limit are unchanged.
