# A real cell, a third time

## The question

Stand-ins now share their work, relays share their doubts, connections are paced, and the relay and the scans cost less. [Two runs on 112 machines](what-a-slow-query-waits-for.md) with some of that had rough p99s of 1,307 and 1,762 ms.
Does the whole meet the cell's targets, and what does it gain over c29f7d28 on the same machines? The targets are stated for 140, and loopback shows none of what set those tails.

## Method

One set of 140 machines, as in [the last runs](a-cell-again.md). First c29f7d28 (old) was loaded and ran its four runs, and then 689f040b (new) did. **They did not alternate,** so a drift of the machines would look like a difference.
A pair of runs has the same rows, queries and times of faults. But peers join in another order each time, so the faults hit other slots. In rough 3 the catalog's leader was also killed, a minute in, for 40 s.
Only the new peers logged their long steps. Every answer was checked. None was wrong, and nothing failed or was refused. With [a seventh of the fleet](earlier-figures.md#a-seventh-of-the-fleet) afterwards, it took 92 core-hours.

## Results

700 queries a run. Medians and p99s in ms.

| | | dashboard | adhoc | heavy | the whole mix | over 1.5 s | further attempts | acknowledgement |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| calm | old | 78, 278 | 86, 455 | 338, 1,671 | 88, **1,379** | 4 | 140 | 80, 150 |
| | new | 73, 288 | 95, 470 | 320, 1,647 | 87, **1,074** | 4 | 36 | 79, 159 |
| rough 1 | old | 148, 742 | 220, 1,251 | 591, 3,279 | 188, **2,283** | 24 | 212 | 82, 222 |
| | new | 106, 611 | 164, 2,168 | 550, 3,825 | 140, **2,615** | 24 | 66 | 88, 265 |
| rough 2 | old | 133, 518 | 171, 1,027 | 436, 1,811 | 160, **1,470** | 7 | 164 | 81, 192 |
| | new | 97, 442 | 153, 1,344 | 466, 2,566 | 130, **1,793** | 10 | 66 | 85, 267 |
| rough 3 | old | 144, 665 | 190, 955 | 463, 3,106 | 171, **1,723** | 13 | 184 | 86, 260 |
| | new | 112, 372 | 162, 853 | 424, 2,655 | 145, **1,465** | 7 | 59 | 90, 246 |

**The rough p99 did not gain.** It is worse in two pairs and better in one, and so is that of adhoc queries. Of 2,100 queries, 41 took over 1.5 s, against 44. We had expected 1.3 s.
What gained in every rough pair: the median, by 15 to 25%; a dashboard's median, by 22 to 28%, and its p99; and clients ask twice a third as often. Calm waits are much as they were.

## What limits it now

From the logged steps of the new calm run, and of rough 1 and 2. The machines' counters were not sampled.

1. **One peer that answers its pings and falls behind with its scans.** In rough 1, p13's logged scans took 300 to 660 ms for half a minute, against 60 before and after. It had no fault and no vote, and ended last in 12 of the 43 queries that took over 1.35 s.
   Stripes were being repaired in just that half minute. **The cause was not found:** it may have served repair or rebuilds, which both outrank scans, or lost its core to another machine. We cannot rule out that the new code makes it likelier, since rebuilds now ask more of a member at once.
   It was hedged as a last resort, which added cold rebuilds.
2. **Heavy queries that overlap at one busy peer.** p26 ended last in six. It used 1.7 times the mean CPU.
3. **Waits of 1 to 2 s at a few peers, with no scan of the query running.** Some are at a peer with a slow link, which should not have been waited for. Others may still be TCP's timeouts. They were not traced.

Next would be to find the first one's cause, with counters, and to have a member's replies for large rebuilds queue with its scans, as the decoding now does.
[A closer reading of the same logs](prompt-but-late.md) cleared repair of the first, and found another cause of the third.
