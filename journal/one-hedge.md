# One hedge, and its brakes

**The problem.** A peer with a tenth of a core made a scan up to seven times as slow, and [hedging it had lost three times](prompt-but-late.md), since each hedge was a rebuild.
The relay judged peers by several rules, spread through async code that had no test of its own.
**The decision.** [Mirrors](mirrors.md) make a hedge cheap, so nobody need decide who is slow. When most of a round's batches have ended, the unfinished tasks also go to the other team, once.
That is a state machine, `schedule`, which the relay and the model of a cell both drive.

## The rule

1. A batch is late once four fifths have ended, or all but four, and a margin has passed. A batch of at most 20 ms is also late once a peer that it needs has missed a ping. At first [any batch was](a-cell-with-mirrors.md#hedges-for-a-missed-ping).
2. Its lead hands in the tasks that it has finished, and goes on with the rest. Those are cut by class and offered to their other team.
3. A lead that has no copy declines. It is asked again after 32 times the cost, twice the round's age, or 100 times the fifth longest queue, whichever is most.
4. The margin is 5 ms, a tenth of the time so far, or half the time since the first quarter ended, whichever is most. Eight times the *shortage* is added: how long other queries' scans waited for a core meanwhile, at the median lead.

Since then, large tasks that have not begun [move without a brake](moving-work.md), and the brake on the others has a bound.

A peer that stays silent, or has a slow link or disk, is still *out*, and its tasks are dealt again at once even if that takes a rebuild.

We first meant the relay to know which stripes have mirrors. It cannot know whether they are filled, and that is just when a hedge is dangerous. The lead knows, so it declines.

## In the model

`model`, rough, 12 runs of 700 queries unless said. Medians and p99s in ms. A mirror's scan costs 1.2 times the holder's. Without mirrors the model had been fitted to a real cell.

| | dashboard | adhoc | heavy | the mix | CPU-s a query |
| --- | --- | --- | --- | --- | --- |
| no mirrors, no hedges | 81, 527 | 131, 2,003 | 378, 3,156 | 109, 2,003 | 2.65 |
| one mirror, no hedges | 81, 371 | 86, 526 | 282, 1,536 | 89, 890 | 2.07 |
| **one mirror** | 80, 246 | 83, 352 | 248, 1,119 | 86, 772 | 2.12 |
| the same, but whole batches and no declining | 81, 225 | 85, 417 | 268, 1,220 | 88, 819 | 2.28 |
| the same, but at two thirds | 80, 240 | 83, 384 | 255, 1,155 | 86, 768 | 2.17 |
| **two mirrors** | 79, 196 | 82, 179 | 219, 826 | 84, 625 | 2.09 |
| two mirrors, a tree, rows at half their cost | 42, 146 | 42, 122 | 116, 525 | 46, 404 | 1.36 |
| three times the rate (8 runs), no hedges | 87, 545 | 112, 16,895 | 384, 17,951 | 109, 15,440 | 2.01 |
| the same with hedges | 84, 279 | 90, 461 | 285, 1,688 | 94, 995 | 2.09 |
| 64 cells (one run of 500), two mirrors, a tree, no hedges | 215, 1,036 | 283, 3,600 | 848, 5,386 | 285, 3,832 | 2.08 |
| the same with hedges | 84, 361 | 85, 358 | 262, 2,024 | 93, 1,229 | 2.16 |
| and with rows at half their cost | 81, 533 | 80, 345 | 215, 1,284 | 87, 937 | 1.35 |

The rows at three times the rate differ so much because of a few spells in which a starved machine fell ever further behind. The model has no admission.

### The brakes

**Where each peer has a core, a cheap hedge needs no brake.** Calm, even machines at 81% of their CPU, four runs, the mix's p99:

| no hedges | no brake | only the scatter | only three times the usual queue | both | a mirror with a queue declines |
| --- | --- | --- | --- | --- | --- |
| 7,492 | 4,732 | 4,956 | 5,896 | 6,040 | 4,857 |

Hedges took 7% more CPU without a brake, and 4.5% with the scatter, which was kept. The brake by queues, which we had expected to need, only lost.

**A hedge that rebuilds does need one.** With no mirror filled, at six times the rate, the model collapses as the real cell once did:

| a declined hedge waits for | the mix's p99 | busy | MB a query |
| --- | --- | --- | --- |
| nobody declines, and there is no brake | over 30,000 | 115% | 124 |
| 32 times its cost | 28,782 | 95% | 92 |
| and twice the round's age | 22,421 | 77% | 64 |
| those, and until only six batches are left | 22,089 | 75% | 61 |
| those two, and for ever if the batch is a stand-in's | 21,878 | 75% | 60 |
| **those two, and 100 times the fifth longest queue** | 16,822 | 60% | 36 |
| for ever | 16,684 | 60% | 35 |
| there are no hedges | 14,886 | 58% | 33 |

So empty mirrors still cost a little, in offers and in the times at the window's edges. At the usual rate the last resort took the p99 from 2,470 to 2,189, which is within the noise of eight runs.

## On real peers

`tools/hedging.py`: 14 peers on four cores, 45 million rows. **Compilers kept the machine's load above 100 throughout, so waits moved by half between equal runs.** Every answer equalled the calm one.
Thirteen peers share three cores here, which flatters a hedge: with a core each, two of the four classes share a mirror, so we compute a floor of 1.6 times for a starved peer.

Waits as multiples of the same run's calm wait with hedges, medians of three. There are two runs with mirrors, the first before the brake by shortage.

| | starved: before | with mirrors | without | frozen, the first time: before | with mirrors | without |
| --- | --- | --- | --- | --- | --- | --- |
| `one_switch` | 0.7 | 1.3, 0.9 | 1.0 | 4.8 | 2.6, 0.9 | 5.2 |
| `slow_flows` | 1.6 | 1.2, 1.1 | 1.5 | 6.8 | 1.2, 1.2 | 7.9 |
| `top_subscribers` | 2.6 | 1.7, 1.2 | 2.1 | 3.4 | 1.3, 1.0 | 2.9 |
| `subscribers_by_app` | 2.2 | 1.2, 1.1 | 2.0 | 3.5 | 1.1, 1.2 | 3.4 |
| `top_networks` | 2.4 | 1.2, 1.2 | 2.6 | 3.1 | 0.9, 1.1 | 2.2 |
| `top_destinations` | 2.6 | 1.2, 1.6 | 1.6 | 4.2 | 1.1, 1.6 | 2.9 |

**Where peers share full cores, a cheap hedge does need a brake,** which the model cannot show. A mirror may be idle and have no core to spare.
Overlapping queries needed three quarters of the cores. Waits said nothing through the noise, so these are the rows scanned for an answer, in millions, for two seeds:

| | no hedges | no brake | the scatter | three times the scatter | and ten times the queue | and 4 times the shortage | and 16 times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| first set | 47, 47 | 54, 54 | 54, 55 | 48, 51 | 54, 51 | | |
| second set | 44, 51 | | 54, 61 | | | 53, 53 | 48, 53 |

A peer's queue is mostly empty there, since the job that runs is not in it. The shortage is zero for a lone query, and small on a core of its own, so it brakes only this case. Eight was chosen between the two that were tried.
That no class waits longer at 80% is therefore **not shown**. At 60% the median was lower with hedges in three pairs of three, for 5 to 19% more CPU, but those cores were uneven and not calm.

**Queries of millions of groups pay more, and the brake does not see them.** 14 peers shared four full cores, and no peer was slow. Each query went through 8 million groups, in pages or ranges.
These are seconds of CPU for a query, without hedges and with them, in turn:

| | four at once | again |
| --- | --- | --- |
| a maximum of the groups' sums | 6.9, 9.3 | 7.0, 9.4 |
| an exact count of distinct values | 6.7, 9.0 | 7.6, 8.2 |
| a top-k of even keys | 5.6, 7.4 | 6.4, 7.1 |

Ordinary top-k's took 3 to 14% more with 4 or 32 at once, and nothing collapsed. A first round of 12 s told of a shortage of only 0.2 s, perhaps because its tasks wait for memory and not for a core.
Nearly every round of a page was hedged, and such a hedge computes its whole task. A margin of half the query's age for those rounds left few of them hedged, and **gained nothing that showed**: 9 to 42% more, on a noisy machine. So it was left out.
What remained were the hedges of the first two rounds.

**On overfull cores hedges still lose.** The final rule, where the queries and the compilers together needed more than the cores had, three pairs of 48 queries:

| | median, ms | refused |
| --- | --- | --- |
| hedges | 4,674; 5,778; 2,739 | 3, 17, 10 |
| none | 1,022; 5,114; 5,069 | 0, 0, 6 |

The former rules had refused 18 of 144 in such a run, against none without hedges. Turning hedges off also stops peers from being called out, and we did not find which of the two causes the refusals.

### A hedge that waits for its lead

The relay's brake goes by the leads that have ended, which are those that met no crowd. So a large hedge now also waits at its own lead until no other query of a like cost scans there, and at most as long as its query has run (`query::member::scanning`).
One whose batch ends meanwhile costs nothing. The model's nearest case is "a mirror with a queue declines" above, which lost little.

`tools/hedging.py crowd`, where the queries needed 80 to 85% of four cores and compilers overfilled them. Each pair is one seed with hedges and without:

| | pairs | more CPU for an answer with hedges: median, range | refused with hedges, and without |
| --- | --- | --- | --- |
| before | 6 | 17%, 8 to 20 | 67 and 72 of 348 |
| with the wait | 8 | 10%, -1 to 17 | 93 and 68 of 468 |

So the wait seems to save some CPU, and the ranges overlap. Refusals followed the compilers, and came without hedges too. On cores that were only 80% full the former code refused nothing, and took 5 to 6% more CPU in three pairs.
**That nothing is lost to hedging is still not shown,** and nobody has measured the wait on quiet cores or beside a starved peer.

## What went, and what stayed

| | |
| --- | --- |
| The verdict on a peer that misses the first ping | gone. A missed ping now starts a small batch's hedge |
| The guess at the busiest peer, and its budget | gone. The last resort is a declined hedge |
| Taking back a holder that returns, and keeping out one that relapses | gone. A late stand-in's other team is the holder. `test_flapping_holders.py` passes |
| Telling other relays of a straggler | gone. It never showed a gain in the p99, and meeting one anew now costs a hedge. Its removal was not measured by itself |
| Asking a group who is cut off | gone at first, since its test still passed. It [came back](roll-call.md) |
| `member::pace` | stays. It stops the loser of a hedge, and measures the shortage |
| `relay::watch` | stays, for pings, admission and who is out |

[Bug 1088](bugs/1088-pauses-of-zones-and-rollouts.md) is not ended. Its test has a table of two families, which has no mirrors, and 14 of its queries were refused.
