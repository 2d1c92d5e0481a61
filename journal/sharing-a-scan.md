# Sharing a scan with its mirrors

## The problem

A week of `top_networks` sets a cell's p99. [Its timelines](where-the-time-goes.md) show the median lead done after 410 to 470 ms and the last after 800 to 1,100, with the machines idle half the time.
The slowest queries' last batches were last for *more work* in 53% of that time, and for a slower machine in 4%.

The layout explains it. The query reads two families, whose holders are slots 0 to 9 and 4 to 13. So six slots of 14 have both, and 1.4 times the mean work. The other eight have the mirrors.

## The model, fitted again

Tops now take one round where they are settled, large replies are parked, and a lead begins its far tasks together. The settings were then fitted by hand to the second table of that entry:
`root`, `delay`, `row`, `message`, `byte`, `uneven`, `pauses`, `pause`, and the rows' cost of three heavy queries. Rough, medians and p99s in ms:

| | dashboard | adhoc | heavy | the mix | a week of `top_networks`, of `subscribers_by_app` |
| --- | --- | --- | --- | --- | --- |
| the cell, two runs | 168, 496; 173, 731 | 252, 952; 220, 1,069 | 551, 1,533; 509, 1,742 | 210, 1,147; 210, 1,367 | 1,008; 553 |
| the model, four runs and six others | 148, 385; 152, 418 | 153, 615; 156, 594 | 361, 1,966; 380, 1,842 | 160, 1,135; 164, 1,305 | 992, 1,153; 380, 391 |
| the cell, three times the rate | 270, 1,249 | 370, 7,438 | 941, 9,119 | 333, 7,131 | |
| the model | 178, 512 | 201, 1,398 | 527, 3,236 | 205, 2,413 | 2,095; 648 |

So it has the mix's p99 and the query that sets it. Its medians are a tenth to two fifths too low, and it is far too kind at three times the rate.

## The options, in the model

Six rough runs of 700 queries. A week's median for each query, and the mix's p99. Each option that shares first waits 20 ms for pings.

| | `top_subscribers` | `top_destinations` | `top_networks` | the mix's p99 | CPU-s a query |
| --- | --- | --- | --- | --- | --- |
| nothing is shared | 445 | 462 | 1,153 | 1,305 | 3.09 |
| one class in four goes to its mirrors, in every scan of over 20 ms | 622 | 520 | 1,139 | 1,321 | 3.41 |
| parts leave the busiest peer while their mirrors would end sooner, in those scans | 502 | 489 | 1,122 | 1,306 | 3.34 |
| **the same, only in the largest scans** | 442 | 463 | 1,073 | 1,253 | 3.18 |
| and the relay knows each machine's speed | 449 | 424 | 935 | 1,092 | 3.16 |
| and knows it only to within 15% | 449 | 433 | 923 | 1,085 | 3.16 |
| three times the rate: nothing is shared | 654 | 754 | 2,095 | 2,413 | 3.11 |
| **and the largest scans are** | 630 | 793 | 1,869 | 2,251 | 3.18 |

In four other runs, against 992 ms for `top_networks` and a p99 of 1,135:

| | `top_networks` | the mix's p99 |
| --- | --- | --- |
| hedges begin when three fifths have ended | 1,043 | 1,192 |
| hedges have no margin | 1,070 | 1,162 |
| both | 1,204 | 1,448 |
| a costly query waits a sixth as long behind cheap ones | 942 | 1,036 |
| two mirrors | 907 | 952 |
| a byte costs half | 771 | 844 |

**We had guessed that every large scan would gain a quarter.** A scan of one family loses. It calls 140 peers in place of 100, and each may stall. It has twice the tasks, each with its table of keys.
And its mirrors are busy when a holder turns out to need them. A scan of two families calls everyone anyway, and gains 7 to 11%. Hedging sooner only does work twice.

## What was built

`schedule::share` is the policy, which the relay (`query::relay::sharing`) and the model both use. A *part* is one class of a task's stripes.

- A scan is shared if some member has 150 ms of estimated work, and its tasks read several families and hold little. Tops of wide keys are left out, since their [bounds](heavy-class-on-a-cell.md#top-talkers-failed-only-at-a-cells-size) have little slack to spare for more tasks.
- A peer's answer to a ping says from which day on it has its mirrors, all but one in 32. The relay waits for seven answers in eight, and gives parts only to those who have answered so.
  A peer of version 3 says nothing, nor does one that has just started. A class with an open stripe stays.
- Nothing is shared while the cell's lag shows that cores are short.
- A part whose mirror is out, fails or is late goes back to its holders by the rules that were there. A later round finds each part where it was done.
- A lead that reads a mirror no longer sends its partner the rows to *prepare*, which is of use only for a rebuild.

We first meant a lead to decline what it lacks, as it does a hedge. But it knows only its own mirrors, and a partner that has just started would have rebuilt a quarter of ten tasks.

## As built, in the model

The options above knew sooner who is out. These runs use the policy as it was built. The second pair has other seeds, and leads that [give up tasks](one-hedge.md).

| not shared, then shared | a week of `top_networks` | the mix's p99 | CPU-s a query |
| --- | --- | --- | --- |
| six runs | 1,153, 1,110 | 1,305, 1,255 | 3.09, 3.16 |
| eight runs | 1,015, 946 | 1,114, 1,032 | 2.98, 3.04 |

So the gain is 4 to 7%, which one pair of runs on a real cell cannot show. For 64 such cells the model gives a median of 317 ms and a p99 of 2,361, in one run, with sharing and before leads gave up tasks.

## On real peers

14 peers of one thread on four cores, 51 million rows of a week in one group. `top_networks` was asked six times in turn with `"hedges": false`, which shares nothing, and as usual. The answers were equal.
**Compilers kept the machine's load near 300, and the peers shared their cores, so the waits say nothing.** With a core each, the busiest peer's CPU is the floor of the wait.

| medians and ranges | all peers' CPU, ms | the busiest peer's | the idlest peer's | MB | rows read at mirrors |
| --- | --- | --- | --- | --- | --- |
| not shared | 1,705; 1,631 to 1,760 | 169; 160 to 177 | 76 | 27.4 | none |
| shared | 1,787; 1,707 to 1,814 | **146;** 136 to 152 | 104 | 27.4 | 20% |

So the busiest has 14% less to do, for 5% more CPU in all. With `--mirrors 0`, and while the mirrors were being filled, nothing was shared. Peers on cores of their own, or of unequal speed, were not timed.

## What is left

- **Speeds would gain twice as much as evening out the work.** The answer to a ping could carry one. But the model's relay knew the true speed, with stolen time and the catalog's work.
  A short fixed piece of work shows neither, and one machine cannot show whether it predicts a scan's time. It was not built.
- Letting mirrors pull tasks from the far end of a lead's list was only argued. A lead of `top_networks` has four tasks and begins them together, so they would have to be cut into 16, each with its own table.
- A byte's cost matters more than any of this, and the bytes are [near their floor](one-pass.md).
