# Voters after 13 months, and votes in turn

## Memory

With [fewer stripes](fewer-stripes.md), 13 months of 9,000 peers are 4.9 million. The example `year` gives a state of 85 MiB, a checkpoint of 56 and a peer's view of 3.2. The 30 million that there would have been took 363 MiB.

`tools/fleet_voters.py target/release DIR --seconds 60` ran once, with 28 processes on four cores of a busy machine, built with little optimisation. It began with 3.2 million open appends, which is the most that a fleet has, at the end of a lot. No query ran.

| | the most RssAnon of any voter, MiB | until all vote, s |
| --- | ---: | ---: |
| the first start | 152 | 9.1 |
| 3,595 commits a second, of which none failed | 184 | |
| four restart under those | 227 | 14.1 |
| a blackout under those | 238 | 37.8 |

The commits that came during the blackout failed with `no_quorum`. A voter wrote at the rate of 47 GB a day.

**So 256 MiB hold, and the target of 128 is missed.** The guess that fewer stripes would be nearly enough had counted only the state. Larger stripes stay open for longer, which adds 37 MiB at the worst moment. The log, the history and the process add the rest.
The state itself shrank to a quarter and not a sixth, since each cell has some 0.44 MiB of piles and builds however few its stripes are.

Old volumes on disk would save up to 80 MiB, and leave about 105 under commits (computed). That was not built: [bug 1089](bugs/1089-eight-months-of-stripes.md).

## Why the tool got no commit through

It was neither the cores nor the size: a catalog of 200,000 stripes did the same. The example `fleet` did not name its program, so its hello said version 2. Peers hang up on a program below their floor, and the example waited in silence for its first view.
It now names the program of its build.

## Turns

47 GB a day wear out a switch's flash, and no synced log at this pace writes under 2 GB. So a vote is handed on after a day, by the steps that replace a dead voter. That makes 0.07 GB a day for the mean switch, which votes one day in two years (computed). On that day it still writes 47 GB.

| when a vote goes | verdict |
| --- | --- |
| When it is a day old | The founders' all go within minutes, and so on every day. A peer that was off for that hour knows no voter |
| By a time that the catalog stores for each voter | A new stored field, and clocks |
| **The oldest goes once the youngest has served a thirteenth of a day** | Each voter notes who has come since it did. A leader takes those who were there before it in any order, so a turn lasts a day on average and about two at most |

A leader whose own turn has come hands the lead to the youngest, so the lead changes about once a day. A turn waits while any voter is silent, and never makes the spread over machines and zones worse.
Clusters of under 26 peers take no turns. Each turn costs one copy of the catalog, of under 100 MiB.

## Under faults

30 and 44 real peers took turns of 5 to 20 s under appends and queries. They met kills, frozen leaders, blackouts, `recover`, `restore`, a revocation and a rollout. Some peers came back with dead seeds when none of the voters that they knew still voted, or even ran.
No acknowledged row was lost, and every peer answered afterwards. Former voters [surveyed too much](bugs/2322-former-voters-crowd-the-voters.md).
`simulate --turns` leaves out the two scripts that put old logs back, since they must know who the voters are.
