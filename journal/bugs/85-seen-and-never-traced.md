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

**What is left.** Under heavy load, two voters have failed to come back after a restart, and starved peers have taken up to 732 MiB against a limit of 256. Two ways past that limit are mended. Neither failure can be reproduced, so a cause may be left.
