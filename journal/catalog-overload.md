# More proposals than the log can carry

## The problem

Among [9,000 peers](nine-thousand.md), a bulk load into stripes of 2,000 rows fell from 2,300 commits a second to none, for 15 s at a time. The leader sent 31 to 46 MB a second meanwhile, in four messages a second to each follower.
Its profile showed it decoding, compressing and applying commits. So the log was busy, and its work was wasted.

The leader began an entry every 50 to 70 ms, however many were still on their way. Every hop gives a batch up after 2 s, and its sender sends it again. So once the log was 2 s behind, each proposal was written,
given up and written again. A bulk append's commit names up to 32 runs of time, and takes about 400 bytes of the log. 9,000 open appends then make 1.8 MB a second for each follower from copies alone, before the clients' own
hedges and the 14 reports of each seal. Nothing would end that but clients that give up.

`cargo bench -p shardcount-catalog -- narrow` repeats it: 56 catalogs in four cells, and 9,000 clients that each commit such an append, report 14 seals, and commit again. Each follower takes in the log at a given rate.

## What was built

- **Windows** (`catalog::window`). The leader has at most 512 KiB of proposals in undecided entries, and a feeder or voter passes on 256 KiB at a time. The rest wait where giving up costs nothing.
  An entry keeps its room until it is decided, or for 10 s. Turns go in order while waits are under 400 ms, and then to the newest: under overload the oldest is always about to give up.
- **No copies** (`steward::copies`). A proposal that comes again while it is being written, or within 2 s after, gets the first one's receipt. A refusal is shared only if the written one was itself marked as sent again, since a first sending may have been overtaken by a later.
- **A lane for upkeep.** A batch is answered as a whole, so a priority at the leader would not do. Reports of seals, rollups' builds and labels have batches and windows of their own at every hop.
- **Cheaper reports.** The leader leaves their random ids and their births out of the log, and sorts them by stripe. No stored type changed.

| not built | why |
| --- | --- |
| A window that follows the time an entry takes | A slow disk or a crowded core would keep it at its least, and make a limit where the link has none. |
| Hops that never give a batch up while the leader lives | A batch is one call, so the leader would not learn which of its proposals nobody waits for. Sending again every 2 s tells it. |
| One report for all 14 members | It needs a peer that collects them, and a way round that peer. |
| Runs of time as differences in seconds | It would make a bulk commit about a third as long, by estimate. It changes a stored type, and small appends have few runs. |

## Measurements

Commits acknowledged a second, over 30 s. Each is one run. *Before* had four cores of a very busy machine and *after* twelve quieter ones; the second table compares on equal cores.

| each follower takes in | 3 MB/s | 1 MB/s | 0.3 MB/s |
| --- | --- | --- | --- |
| what that could carry, at 420 bytes for a commit and its reports | 7,100 | 2,400 | 710 |
| before | 72, and none after 10 s | 12, and none after 5 s | 10, and none after 5 s |
| after | 1,300, and 5,060 in a second run | 2,020 | 330 |

We believe that other work on the machine slowed the run of 1,300. At 0.3 MB/s a full window takes over a second, and most tries end in doubt.

Each change by itself, at 1 MB/s on the twelve cores. Switches that were not kept left one out at a time.

| | commits a second | ended in doubt |
| --- | --- | --- |
| with all | 2,020 | 300 |
| without windows | 10 | 1,500 |
| with turns strictly in order | 410, and under 100 after 10 s | 1,370 |
| with copies written | 2,040 | 310 |
| in one lane | 1,810 | 1,000 |
| with the reports' ids | 1,750 | 320 |
| without any | 12 | 1,490 |

So the cure is the window *and* its order. **Our first guess, to keep copies out, gains nothing here:** with a window, a proposal that is given up has as a rule never been written. It is kept for entries that take longer than
the 2 s, as after a pause of the voters, which was not measured. Without windows, a message of 4 MiB also outlasts its 3 s on such a link, and is sent for ever. A report took about 17 bytes more of the log with its id.

**What it costs elsewhere.** Nothing that showed. With 64 cells and 3,600 small commits a second (`larchmont`), the median is 64 ms and the p99 100 ms, before and after, and the busiest voter takes 9 to 10% of a core.
At 40,000 a second (`cells`) they are 87 and 148 ms. That benchmark's last step, of 60,000, names more producers than a table may have, and gives no figure.

84 whole peers also loaded 8 million rows into stripes of 2,000, twice before and three times after, and gave no wrong answer. They took 0.35 to 0.80 million rows a second before and 0.34 to 1.01 after. The median query that followed took
0.7 to 3.5 s before and 0.8 to 11.9 after, with refusals in the slowest run of each. The machine was busy, and runs differ too much to compare.

**Left.** The windows are fixed, so commits fall behind 3,600 a second if entries take over a second for long. A follower that has fallen far behind on a link of under 1.4 MB/s
is still sent messages of 4 MiB.

## A learner that was dismissed seven times

After the leader was killed in the rough run, its successor enlisted and dismissed seven learners in 12 s, before the eighth got the vote. Each step is a roster, which every peer that hears of it syncs to its disk.
A silent voter's grace of 10 s is stretched while peers are slow, and the stretch is worked out anew at each look. By the code, nothing else could have taken the vacancy away and brought it back; the stretch itself was not logged.
It now counts only until there is a learner. This was not repeated here.

## What the voters do when all is well

| 9,000 peers, calm | |
| --- | --- |
| a voter's process | 14 to 15% of a core |
| its machine's tunnel | 14 to 23% of a core, where the median machine had 12 |
| its whole machine, of 200% | 86 to 144, where the median had 80 |
| a follower's calls a second | 189 to arbiters, 36 for marks, 27 with proposals |
| the leader's | 382 with entries, 254 for shares, 99 to arbiters |

The 600 to 870 calls a second to arbiters were seen only in the collapse. Calm, there is one round for each of 21 entries and 5 queries a second. So sharing more could save a fifth at most, and each query would wait longer for its round. It was not built.

The most sockets of any peer were 2,331 at the end of the bulk load and 2,381 at the end of the run. So they are not opened under load. We believe that they are from the founding, when peers turn to seeds and voters. Idle ones close after ten minutes, and the run was shorter.

In the calm run's pause of 2 s, the voters' processor time rose by about half and the leader's tunnel nearly doubled, while their disks were no busier. That fits copies or a fallback to the whole panel, and the samples cannot tell which, or what began it.
The slowest acknowledgement of the rough run, 25.4 s, is a delivery's limit of 25 s and one more try. Which member held it up is not known.

## On real machines

The same load on 8,982 peers [no longer stopped](nine-thousand.md#small-stripes-again), and reached 228,000 stripes. It had twice the cores.
