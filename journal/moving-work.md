# Moving work that has not begun

**The problem.** At three times the usual rate [a real cell's](where-the-time-goes.md#what-stood-in-the-way) p99 was 7.1 s. Most slow queries had waited for one swamped peer's permits, and the slowest got their first hedge after 8 s.
[The brake](one-hedge.md#the-rule) adds eight times the *shortage*, which is how long other queries' scans waited for a core at the median lead. That was meant for peers that share full cores.
But on a machine of one core a scan also waits for its own peer's calls, for the network and for stolen time. The shortage grows with the batch, so a round of 1 s could be braked for 8.

**The decision.** Repeating work needs a brake, and moving it does not.

1. The lead of a late batch *gives up* the large tasks that have not begun. They move to the other team at once, whatever the shortage. If they are late there and have not begun, they come back for good.
2. A mirror declines tasks that it would have to rebuild, and they go back too. If it lacks at most a tenth, it is told to go ahead.
3. Large tasks that have begun are hedged as before, but the brake is at most half the time that most batches took. Such a hedge still waits at its lead until no other query scans there.
4. Queues elsewhere no longer put off a hedge that lacks at most a tenth. One open stripe among 28 had cost four times the fifth longest queue.
5. A batch hands its tasks back two seconds after its first task began. It had counted the wait for permits too, although it had no work to lose then.
6. A batch's reply waits at the relay for what the batch has handed in. It could overtake that, and those tasks were then asked again.
7. No batch is hedged for lateness before it has had four round trips, each less the 10 ms that any is taken to last. In nine cells on 140 machines, two fifths of the hedged rounds of over 100 ms had been hedged within three, and hedges made a calm p99 worse.

Later rounds, small tasks and tables without mirrors move nothing, and keep the whole brake.

## In the model

The model had no shortage, and so never showed the brake. Now half of the time for which other queries scan at a lead counts as one, and a hedge waits at its lead. That half is a guess from the cell's table of ticks.
`model "runs=6 seed=100 queries=500 row=1.8 uneven=0.2 load=3 starved=0.03"` has dearer rows, and about one starved machine at a time. Medians and p99s in ms, at 45% of the CPU:

| | adhoc | heavy | the mix | CPU-s a query |
| --- | --- | --- | --- | --- |
| the former rule (`moves=0`) | 149, 2,398 | 768, 7,234 | 131, 4,956 | 3.75 |
| the former rule with no brake | 121, 1,960 | 684, 5,599 | 117, 4,280 | 3.85 |
| moves alone (`longest_brake=100`) | 135, 1,408 | 549, 5,588 | 128, 4,295 | 3.74 |
| **moves, and a bound on the brake** | 133, 1,316 | 535, 5,295 | 127, **4,064** | 3.74 |
| the same with no starved machine | 128, 980 | 502, 5,278 | 122, 3,800 | 3.73 |

With the seeds that the rule was chosen on, the mix's p99 fell from 5,526 to 3,555. What is left is mostly heavy queries that queue behind each other, which no hedge helps.
At the usual rate it fell from 2,487 to 2,228. Calm at 77% it was 11,797 with no hedges, 10,327 with the former rule and 8,491 with this one, for 1.5% and 1.8% more CPU.
All rows have change 4. The model lacks 5, and its round trips are too short for 7, so **neither has been measured.**

| also tried, on the first seeds | the mix's p99 | |
| --- | --- | --- |
| a bound of 1 and of 0.3 times the time so far | 3,853 and 3,555 | 0.5 was taken, since full cores want it long |
| no brake, and no wait at the lead | 3,401 | 2% more CPU, and the model has no shared cores |
| late once three fifths have ended | 3,316 | 2.5% more CPU, and twice the calls to hand in |
| late once half have ended, with no brake at all | 4,417 | 30% more CPU |

We did not have the lead of a move ask whether it has room. A task keeps its query's place in every queue, so a wrong move costs a few calls, and the task comes back.

## On real peers

`tools/hedging.py`'s crowd on 14 peers and four cores, with one peer starved, at 2.5 queries a second. Every answer equalled the calm one, and the log showed moves in 8 of 64 rounds.
**The machine's load was 250 to 450 throughout, and equal runs differed fourfold, so the waits show nothing.** The 90th percentiles of 30 queries, in s, and the millions of rows scanned for an answer:

| | old | new |
| --- | --- | --- |
| starved, two seeds | 4.7, 7.2; 46, 49 | 4.8, 7.9; 46, 48 |
| the same, later | 1.9, 2.2; 47, 47 | 2.2, 1.5; 48, 48 |
| calm, 7 a second on overfull cores, twice | 9.4, 12.2; 48, 42 | 10.3, 7.2; 48, 44 |

With no hedges the last row scanned 41 and 44. **So hedges still repeat some work on full cores, and no gain has been shown on real peers.** A hedge that waited at its lead without a limit would end that, but could then starve once its batch has failed.
