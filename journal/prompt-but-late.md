# Peers that answer their pings and are late all the same

**The problem.** [A real cell's](a-cell-a-third-time.md) rough p99 was 1.5 to 2.6 s, with over half of each core idle. Frozen peers cost little by then.
**The decision.** Queries do without a peer that is refilling its disk or is always distant. Relays keep watching a straggler, and connections are paced more slowly.
Hedging a peer for being behind with its work won on one machine, collapsed on 140, and was removed.

## How we knew

We joined the logged steps of three runs on 140 machines to their queries by time, and read the last task of each slow query. Peers that the benchmark had restarted left no log, so their part is inferred from their partners'.

| what the logs showed | what we had guessed |
| --- | --- |
| **p13's machine was slow.** In its slow half minute it shared no group with the peer under repair, and stood in for nobody. Its short steps were slow too. It ended last in most of that run's queries of over 1.5 s. It was hedged after up to 3.3 s, and the stand-ins then needed 0.4 | that it served repair or rebuilds, which outrank scans. So no priority was changed |
| **A peer that was refilling its disk still led tasks.** In five runs of `top_networks`, of 1.7 to 3.1 s, nearly all others had ended within 0.7 to 1.2 s. The only late steps were those of its slice. It had stand-ins rebuild each batch and send it over, two at a time, beside its own repair | that these waited for the peer with a slow link. That one had been passed over, and only heard late that its work was cancelled |
| **Every relay forgot a straggler after 4 s,** and in one cell a peer is a relay every 25 s. A slow link or disk was met anew about every 5.5 s: by 9 to 20 of the 167 queries of its spell | that sharing doubts had ended this |
| **The stall between two peers always lasts 1.05 to 1.15 s.** In an earlier run's counters, the sender repeats one segment three or four times, and then everything arrives at once, with no timeout just before. So the path between the two machines is dark for a second. That sets the calm p99 | a lost burst, which TCP repairs slowly. No setting of its timers would help |
| The six slowest calm dashboards, 223 to 391 ms: one met such a stall, one was rebuilding a hedged holder, and three had a root that was silent for 50 ms | one queue that they all wait in |

A relay now logs each round of 100 ms or more, with whom it did without and when. Among [9,000 peers](nine-thousand.md), 18 to a core, the slowest cell of most long rounds waited for a full machine, often for seconds with nobody out.
A relay's timeout there was 143 ms at the median and 531 at the 90th percentile, since it follows the relay's slowest pings. So a link of 200 ms was often never out: in the slowest cell of about 1 round in 20.

## What was built

| change | |
| --- | --- |
| **Behind** (6ddf5d30, removed by 1aac583e) | Two thirds of the calls have ended. Half as long again has passed, and the time that a peer's work should take. An awaited peer says that its oldest job, its disk or its lag is twice what all but a few others said. It is then hedged, within the old budget |
| **Refilling** | A peer that lacks 32 of its own fragments is out from the start |
| **Distant** | So is one whose last three pings all took over 80 ms, and three times the others'. A burst lengthens some pings, and a slow link all |
| **Following** (`query::relay::doubts`) | In a single cell, every peer pings a straggler each 1.5 s until it is well: about 90 pings a second for each |
| **Out of reach** | A lead also asks a stand-in once nothing has come from a partner for 80 ms in a small step, and for four timeouts. It took 2 s. A large step had 200 ms in 6ddf5d30, and now has 1 s, since a lead has no budget |

[Hedging busy peers lost twice before,](tail-of-a-cell.md) mostly by choosing the wrong ones. It went by the queue, which includes the wait for a permit, and that spreads to a slow peer's partners. It also left out the job that was running, and short jobs, which have eight threads and so never queue.
We replayed the new sign on the logs before building it. It named p13 within 0.1 to 1.4 s in each of its slow queries, with up to 3.9 s still to go. It also named up to 18 peers when heavy queries overlapped, nearly all with under 0.2 s to go. Hence the wait after most calls have ended.

## On one machine

14 peers with 60 million rows, one of them alone on a core. Waits in ms of three runs in a row, the first of them cold; a5d66328, and then the change. Every answer equalled the calm one. This was before the rule had its wait of half as long again.

| | | calm | that core has a busy loop | that peer refills its disk |
| --- | --- | --- | --- | --- |
| `top_networks` | before | 180, 195, 186 | 702, 647, 711 | 622, 394, 340 |
| | after | 160, 147, 155 | 552, 406, 393 | 456, 219, 219 |
| `top_destinations` | before | 144, 158, 139 | 476, 573, 568 | 375, 126, 144 |
| | after | 117, 109, 113 | 538, 271, 255 | 522, 177, 191 |
| `subscribers_by_app` | before | 76, 71, 71 | 205, 339, 266 | 183, 60, 61 |
| | after | 50, 52, 54 | 204, 178, 194 | 214, 85, 87 |

The machine drifted by a quarter between runs, as the calm column shows. That favours "after" in the middle column, and "before" in the last, which is from another pair.

- **Behind** gains when the peer is four times slower, once the stash is warm, and costs a cold rebuild: 60 to 290 MB. A peer that was 1.6 times slower was not hedged.
- **Refilling** gains only for `top_networks`, whose lead holds the measure. A lead that holds the keys already failed at once for lack of them. Repair took 31 s either way.
- **Distant, behind and out of reach together:** two cells of 70 on 8 cores, 3% of peers slow, 350 checked queries, one pair. The median and the p99 went from 59 and 458 to 47 and 270. They were not told apart.
- **Out of reach** has no measured gain. In a trial with single links cut, neither version waited. A *lead* that reaches only its relay still holds a query for 7 to 8 s in both, until its connections are given up. One trial of 16 with the change took 21 s, against at most 10 without; we did not find why.

## On a real cell

Do these pay where a byte costs 20 ns and stand-ins are shared between groups, and does a slower pace end the stalls? One machine shows neither.
140 machines, 1.14 billion rows, rough, 700 checked queries. One pair, with the same disks, queries and faults; 6ddf5d30's code ran first. Medians and p99s in ms:

| | | dashboard | adhoc | heavy | the whole mix | over 1.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| the whole run | a5d66328 | 88, 1,286 | 165, 2,700 | 510, 3,755 | 120, **1,983** | 13 |
| | all five changes | 91, 1,751 | 160, 5,613 | 544, 9,983 | 117, **5,962** | 32 |
| from second 25 on, chosen afterwards | a5d66328 | 84, 641 | 150, 1,057 | 510, 2,585 | 112, 1,733 | 6 |
| | all five changes | 85, 489 | 146, 1,063 | 458, 1,723 | 107, 1,301 | 3 |

**Behind fed an overload.** The run began with two stragglers, empty stashes and several heavy queries at once. Stand-ins fell behind, and said so truly. Each was hedged, which gave its neighbours more to rebuild, and they were hedged in turn.
Rounds had up to seven peers hedged, tasks waited up to 6.5 s for permits, and it lasted 15 s. The budget is each round's own, and a dozen rounds each spent theirs.
The replay could not show this, since a log does not react. Nor could one group on loopback with one query at a time.

So this idea has now lost three times. **A slow machine therefore still sets the p99.** A fourth try would need a brake for the whole cell: no such hedge while any member says that it is rebuilding. That was not built.

We then ran the code without it (0cd67c2f) on the same disks and seed, and all three on a second seed. The order was all five, a5d66328, a5d66328, all five, and then the two without. The whole mix's p99:

| | a5d66328 | all five changes | without *behind* |
| --- | --- | --- | --- |
| the first seed | 1,983 | 5,962 | 1,777 |
| the second | 1,148 | 1,321 | 1,174 |

So the collapse did not recur, but **the four changes that were kept show no gain in the mix's p99.** The seed matters more than the version. In the first seed a dashboard's p99 fell from 1,286 to 736, and in the second it stayed at 380.

**Following** by itself, from the relays' logs. In seven spells of a slow link or disk there were 471 verdicts on the slow peer. After a spell's first 2 s, three rounds had to find it out anew. Six more did not pass it over. Before, 7 to 18 queries of each spell met it.

**The pace,** by itself: calm `top_networks`, with the sockets' cap changed every 5 s. Answers were not checked.

| MB a second | first rounds over a week | their median, ms | over 1 s | TCP timeouts on all machines |
| --- | --- | --- | --- | --- |
| 200 | 38 | 653 | 5 | 33 |
| **80** | 25 | 601 | 1 | 3 |
| 40 | 27 | 605 | 2 | 0 |

This set had only one stall between a pair, at 200. So the gain in waits is again not shown, but timeouts fell on a third set, and at no cost that we could see. An earlier set had lost 60 ms at a cap of 60. Loopback keeps 200.
