# A real cell again

## The question

On one machine the leader's calls, a query's hops, the bytes of a far top-k and the cost of a row have all fallen. Loopback hides what packets, bytes and uneven machines cost, and those set the cell's p99 of 4.5 s.
So only 140 machines with a core each can say what the p99 is now, beside f03f0682 on the same machines, and what limits it next. One thing is a trade that loopback cannot judge: [screening](screening.md) saves bytes and costs CPU.

## Method

One set of 140 virtual machines, of one core each but for the analysts', which had four and was not the founder. Commits f03f0682 (old) and 580c9efb (new) each had a cluster of their own on the same machines, loaded with the same 1.14 billion rows, and only one ran at a time.
The order was new (load, calm, rough 1), old (load, calm, rough 1 and 2), new (rough 2 and 3), old (rough 3). A pair of runs has one seed. In rough 3 the catalog's leader was also killed, a minute in, for 40 s.
Every answer of these runs was checked. None was wrong, and no query or attempt to append was refused or failed. The commands are in [the earlier figures](earlier-figures.md#one-cell). It took 85 core-hours.

## Results

Waits are in ms, as the median and the p99. A rough run has 112 heavy queries, so their p99 is the second slowest.

| | | dashboard | adhoc | heavy | the whole mix | acknowledgement | the busiest machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| calm, 400 queries | old | 189, 780 | 309, 1,415 | 1,282, 4,051 | 250, 2,634 | 251, 557 | 92% |
| | new | 75, 314 | 101, 507 | 305, 1,483 | 93, **1,238** | 76, 158 | 46% |
| rough 1, 700 queries | old | 310, 1,114 | 453, 2,906 | 1,772, 8,686 | 377, 5,104 | 270, 617 | 95% |
| | new | 135, 547 | 186, 1,567 | 522, 3,004 | 170, **1,735** | 83, 252 | 45% |
| rough 2 | old | 272, 994 | 353, 1,725 | 1,516, 17,287 | 322, 11,304 | 217, 470 | 99% |
| | new | 147, 948 | 210, 1,113 | 590, 3,617 | 184, **2,014** | 88, 299 | 46% |
| rough 3, the leader killed | old | 328, 1,174 | 482, 3,116 | 1,311, 16,506 | 398, 7,344 | 300, 687 | 76% |
| | new | 145, 623 | 204, 1,420 | 630, 2,577 | 187, **2,141** | 91, 286 | 52% |

The rough p99 fell 2.9, 5.6 and 3.4 times, and is still above its target of 1,500. The bulk load rose from 39,000 to 78,000 rows a second for each core, probably since it no longer waits for the leader's machine.
It took 0.394 bytes of disk for a byte of CSV, where it took 0.376. Zones of minutes are the likely cause.

**Screening by itself.** The calm run again with `--no-screen`, unchecked: `top_networks` took 1,273 ms at the median and 2,873 at worst, against 349 and 1,483 with it. Over loopback it had looked like a loss of a third in CPU. So bytes do decide here.

No other change was switched off by itself on these machines.

## What limits it now

Read from the three new rough runs' reports. Nothing was profiled or traced.

1. **Rebuilding under a heavy top-k sets the mix's p99.** Of the 21 slowest of 2,100 queries, 12 are `top_networks`, 7 `top_destinations` and 2 `top_subscribers`. Every one rebuilt 1 to 13% of its rows.
   `top_destinations` moves 0.004 bytes a row when calm, and its slow runs moved 140 to 1,400 MB. The machines were 22% busy on average, so the wait is for a few stand-ins, not for cores.
2. **A straggler still costs a dashboard 60 to 70 ms,** though 99% of its rows are coded: the median is 75 calm and 135 to 147 rough. 1,178 of 1,197 dashboards rebuilt something.
3. **The ends of a window are most of a dashboard.** Asked alone over a week, after rough 2, dashboards took 104 ms at the median, and 42 over whole hours (unchecked, 40 queries each). That cluster may still have been repairing.
   We had expected zones of minutes to remove this. [The cost is in visiting stripes](ends-of-a-window.md), not in their rows.
4. **A heavy query delays the others.** A dashboard that began while a week's heavy query ran took 164 and 874 ms, against 130 and 491. For adhoc queries it is 240 and 1,567, against 183 and 1,018.
5. **A quarter of the dashboards were sent twice,** since their root showed no life for 50 ms. Those took 200 and 931 ms, against 123 and 468. Cause and effect were not told apart. The root does its relay's work on its one I/O thread.

The peers with duties were the busiest, at twice the mean. They still have a full share of every scan.
