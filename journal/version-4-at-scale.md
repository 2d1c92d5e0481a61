# Version 4 at scale

## The questions

Version 4 has run on one real cell, and never on several. Mirrors, receipts, second relays, deputies and branches all add calls, and a peer of the fleet has a ninth of a core.
One machine has neither the tunnels nor the stalls of real ones, and cannot hold 9,000 peers.

1. Does a seventh of the fleet hold: 1,260 peers on 140 machines, with large stripes and with a seventh of 300,000? It is asked early, so that what it shows can be mended.
2. What is a real cell's rough p99 with the final code, in three runs, and at three times the rate? What do the last changes to the dealing and hedging of scans gain? 140 machines.
3. Does the brief's own test hold: 9,000 peers and 200 GB, also with 300,000 stripes? It is asked once, with the final code, and only if the seventh holds.

The seventh held with large stripes, and not with small ones. So the fleet is asked only with large ones, on 500 machines of two cores as before.

## The crowd

89c42be3, on 12 cores that other work shared. It answered all 276 queries rightly, with p99s of 4.9 and 8.0 s on full cores, so it shows only that nothing fails.
With a far smaller share of the cores, two earlier tries did not found the cluster within 100 s. The request to found needs a handshake with the first seed, as do the 1,259 others. Whether that or plain want of CPU held it up was not traced.

## A seventh, early

89c42be3 and 80fad5c5, on one slow set. Medians and p99s in ms. Every answer was right.

| | dashboard | adhoc | heavy | the mix | the peers' cores |
| --- | --- | --- | --- | --- | --- |
| version 3, rough, 400 queries | 217, 957 | 269, 1,565 | 731, 5,862 | 275, 3,114 | 19.7 |
| version 4, the same | 396, 2,078 | 394, 1,766 | 1,070, 3,171 | **463**, 2,781 | 24.0 |
| version 4, calm, 300 queries | 400, 2,313 | | 920, 6,090 | 442, 3,473 | 22.6 |
| and with hedges off | 337, 1,416 | | 939, 3,767 | 368, 1,979 | 18.7 |

**Version 4 had made the median worse among several cells,** and its hedges did harm. We had measured only a single cell, where the root relays. The logs showed two causes.

1. Rounds with under 7 ms of work were hedged after 55 to 75 ms, which was about one round trip there. A task needs two or three. [A batch now gets four](moving-work.md).
2. The last cell took twice as long as the median one, and its relay was nearly always the same few. Of 27 feeders, four were last in half of the rounds. The worst shared its machine with a peer that was also among the slowest to answer steps.

We had first blamed version 4's further calls. Receipts, branches and pings do add a quarter, but without hedges the peers took no more CPU than version 3's.

## Passing over slow relays

| option | |
| --- | --- |
| A root remembers its slow relays | Not built. Each of 9,000 roots sees a query only now and then |
| A feeder goes by pings, or by its own lag | Not built. A slow core that is idle answers a ping at once |
| **A feeder notes how long rounds take at itself and at each deputy** | Chosen (`query::relay::paces`). It sees two rounds a second, and the time includes the hop. The median of 15 leaves heavy queries out. Deputies are tried whenever rounds overlap, so nothing is sent for the purpose |

By itself, on another and quicker set. One binary had it on and off in turn, on one load, with 300 rough queries each time:

| | seed | dashboard | adhoc | heavy | the mix | the peers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| on | 21 | 195, 498 | 190, 556 | 330, 794 | 204, **556** | 16.8 |
| off | 21 | 220, 910 | 199, 635 | 421, 1,632 | 234, **886** | 17.1 |
| on | 22 | 202, 813 | 160, 679 | 346, 1,148 | 202, **863** | 17.4 |
| off | 22 | 274, 724 | 268, 802 | 511, 1,264 | 287, **1,102** | 20.0 |
| version 3, on a load of its own | 21 | 185, 793 | 231, 600 | 424, 2,082 | 223, **1,302** | 16.3 |

The median falls by 13 and 29%, and the p99 by 37 and 22%. Two pairs are few. The switch for this trial, and one for sharing below, were in no commit.
Hedges no longer did harm when calm: 222 and 814 with them, and 229 and 1,173 without. That is on other machines than the harm, so it does not show what the four round trips gain.

**What version 4 costs here.** The bulk load took 13,800 rows a second for each core, where version 3 took 21,100. Mirrors are filled meanwhile, which we take for the cause. A rough acknowledgement took 160 ms at the median, against 143.

## Small stripes

| `--stripe-rows 1500`, rough, 300 queries | stripes | refused | median of those answered | machines busy |
| --- | --- | --- | --- | --- |
| 89c42be3, the slow set | 18,400 | 90 | 7.5 s | 72% |
| the final code, the quicker set | 31,700 | 40 | 4.0 s | 70% |

Both loads ended at their limits, at 0.6 to 0.7 million rows a second. No answer was wrong. The second run also refused 15% of the attempts to append, and one sample of status counted nearly all stripes as degraded.
A peer then has three to four times the sockets, since it is in several groups, and the peers take nearly three times the CPU. Each stripe also has 30 mirrors. That was not profiled, and version 3 was not run beside it.

## The cell

[docs/performance.md](../docs/performance.md#one-cell) has its three runs, with p99s of 699, 707 and 776 ms. **The set was quicker than the last one, and no older build ran on it,** so the fall from 1,147 and 1,367 is in part the machines'.
At three times the rate the p99 is 2.4 times the usual one, where it was 5 to 6 times. That is what [moving work](moving-work.md) aimed at.

With seed 11 and [sharing](sharing-a-scan.md) off, a week of `top_networks` had a median of 739 ms, against 651, 628 and 697 with it. The mix had 155 and 766, against 137 and 699.
But dashboards, which share nothing, were as much slower in that run. **So one run shows no gain from sharing, and no harm.** It stays for the model's 4 to 7%.

We planted a bug that drops moved tasks, and one that drops shared parts. The simulation caught neither in some 150 seeds, probably since its tasks are small. So they are not in `tests/plant.py`.
What checks those paths is the scheduler's own harness, `statement::tests::sharing`, and these runs, in which a quarter of the rows of `top_networks` were read at mirrors.

## The fleet

500 machines of two cores, with 18 peers each. Version 4 ran first, and then 80fad5c5 on a load of its own of the same size. Each is one rough run with seed 31, and every answer was right. Nothing failed or was refused.

| | queries | dashboard | adhoc | heavy | the mix | acknowledgement | the peers' cores | bulk load, million rows a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| version 4 | 1,000 | 588, 1,734 | 510, 1,528 | 1,044, 2,571 | 612, **2,153** | 276, 939 | 174 | 4.2 |
| version 3 | 400 | 821, 2,839 | 815, 1,918 | 1,839, 5,700 | 939, **3,888** | 232, 795 | 158 | 5.4 |

We first took version 4's figures for a loss, since [an earlier build](earlier-figures.md#the-fleet) had 208 and 1,211 on another set. So version 3 was run too, and it took three to four times as long here as that. **The set was slow, and version 4 is a third quicker at the median and 45% at the p99.**
It takes a tenth more CPU, and its appends are a fifth slower. Version 3's run was shorter, so its first seconds weigh more. It also had 1 million rows in small appends, where version 4 had 10.

The limit of the load was set by the earlier set's rate, and cut it off at 1.3 billion rows. The peers logged no phases, so there is no table of where this time goes.
Version 4's dashboards were slower than its adhoc queries here, as in the seventh. Their further hop through the heads of branches is a suspect, and was not timed by itself.

The three clusters took about 50, 110 and 440 core-hours.

## The model

Three settings were changed by hand for this set: `root=20 byte=10 pauses=12`. The defaults stay those of the slower set.

| | dashboard | adhoc | heavy | the mix |
| --- | --- | --- | --- | --- |
| the cell, the median of three runs | 108, 373 | 169, 635 | 321, 956 | 144, 707 |
| the model, six runs | 137, 351 | 137, 439 | 343, 1,480 | 146, 954 |
| the cell, three times the rate | 154, 548 | 211, 816 | 463, 2,826 | 190, 1,712 |
| the model | 149, 410 | 163, 800 | 448, 3,048 | 168, 1,871 |
| 64 cells, modelled, three runs | 257, 584 | 272, 975 | 626, 1,877 | 282, **1,440** |
| | 264, 591 | 275, 990 | 692, 2,035 | 288, **1,749** |
| | 271, 689 | 265, 719 | 592, 2,259 | 300, **1,556** |

With the defaults, one run of 64 cells had 327 and 1,916. The model's heavy tail is too long by half, and its feeders go only by their open rounds. Neither is likely to hide a p99 of under 1 s.
