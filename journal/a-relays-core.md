# A dashboard waits for its relay's core

## The problem

On [a real cell](a-cell-again.md) a dashboard took 104 ms, and 42 over whole hours. A straggler added 60 to 70. A quarter were sent twice, since their root showed no life for 50 ms.

**We took the cause to be visits to stripes, and that was wrong.** Two things in the same reports say so.

- A dashboard of an hour meets half the stripes that one of a week does, and took as long.
- Each query's wait there was 3 to 4.5 times its *relay's* CPU here: 41 ms and 13.8 for `errors_by_day`, 56 and 16.2 for `bytes_by_hour`, 69 and 18.2 for `apps_in_region`, 93 and 21.4 for `totals`.

On 14 peers the visits are most of all CPU, which is how [the earlier entry](ends-of-a-window.md) came to blame them. But they cost about 9 µs for a slice of a stripe, which is one or two ms at each member of a cell, side by side.
What the ends add to the wait is 400 to 800 tasks and 100 replies at one core.

Figures from here are of 140 peers on three cores of a full machine, in 40 groups with some 3,000 stripes of `traffic`. That gives a relay its real work, and members less than theirs. CPU repeats to about 15%, so versions were run in turn.

## Weighed, and not built

All of these are argued.

| | why not |
| --- | --- |
| late rows in stripes of their own | It saves visits and no task. A bulk load leaves the punctual rows of any minute in nearly all groups, and a small append has no late rows to speak of |
| one derived fragment for a task, of just the zones at the ends | Perhaps 0.7 ms at each member, and a second kind of name in every cache and check of `rebuild` |
| late rows in the rollup, at their exact times | The builder would gather rows, and the punctual ones would still need all the tasks |
| members derive their roles, and the time's holder pushes its bitmap | It would save the 30% of the relay that went to tasks. The two small changes below save about two thirds of that |
| a parity slot does all ten slices from any ten replies | A tenth of the tasks, but three times the calls among members, and 3 MB a query with buckets of minutes or 40 with hours |
| several relays for one cell | A quarter of the groups still have two thirds of the peers, so each would send nearly as many packets |

So the ends are still tasks, and still wait for particular peers.

## What was built

**The usual lead without a search, and a share encoded once.** The relay ranked all 14 slots about four times for each task, to learn that the holder was best. That was 12% of its CPU. It encoded each share ten times and each list of the census
14 times, which was about 5%. Together: **13.7 ms before and 11.2 after,** as the geometric mean of the eight dashboards, and 16.0 and 11.6 for `totals`. Sockets and TLS are now about 35% of what is left, and SQL 10%.

**No look-up of every stripe twice a second.** While a batch was open, the relay checked every 500 ms whether one of its stripes had been deleted. Since stripes are folded that is 1.7 µs for each, in each of ten tasks.
For a week of a cell that is up to 70 ms here (computed), on the I/O thread, just in the rounds that were slow already. A profile of 20,000 stripes showed it. The relay now follows the view's changes (`relay::deleted`).

**Pings first** (`front::lobby`). A client's ping waited behind a task for each of 140 connections, once for each step of its handshake. Connections without a token are now polled by the runtime's main future, every 16 tasks.
The client also keeps a ping's connection for 100 s and not 20. A thread for pings was rejected: it would show life for a peer whose I/O thread is stuck.
The price is that 16 strangers at a time go ahead of other work, until one uses up a turn.

**A shorter grace.** A small round waited one more round trip for a silent peer, since a rebuild costs about that. But it took the relay's round trip to 140 peers, which is mostly its own CPU, and a rebuild asks 14.
It is now scaled by that ratio. With 14 peers nothing changes. Its gain, and the false hedges that it adds, were not measured by themselves.

**Fewer rounds for ledgers.** A round over 50 ms that had lost a hedge asked up to 50 peers what they had sent, before it answered. On real machines most rough dashboards are that long. A round of small tasks now does so only after 2.5 timeouts.
So `network_bytes` of such a dashboard lacks more often what a lost hedge's lead sent. Not measured by itself.

**A top-k's bounds in fewer bytes** (`rounds::terse`). Each lead named 2,048 groups at 12 bytes. A hash can be turned back into its seed, so the gaps between sorted seeds travel, and bounds of sums are rounded up to 11 bits.
A reply that is whole names nothing until it meets one that is not. On tables whose tasks have as many keys as a real cell's:

| | kB before | after | the relay's ms, before | after |
| --- | ---: | ---: | ---: | ---: |
| like `busiest_switches` | 2,843 | 1,145 | 26 | 24 |
| like `worst_ports` | 3,039 | 2,026 | 67 | 40 |

The bytes repeat. The times are of separate runs on clusters that were loaded alike, and say little.

**What lost: larger whole replies.** With twice the limit `busiest_switches` should have taken one round. It moved 1,624 kB and still took two, probably since groups are uneven and one large task is enough. [An earlier try](top-k.md) had lost too.

## On real machines

112 one-core machines, 897 million rows, rough, 399 dashboards in each run. The third row is from another set of machines and another seed, with more peers out, and has other changes of the same day.

| | median, p99 in ms | sent twice |
| --- | --- | ---: |
| c29f7d28 | 129, 497 | 17% |
| with [relief for stand-ins, and shared doubts](what-a-slow-query-waits-for.md) | 86, 403 | 11% |
| and with this entry (02c79b0f) | 97, 521 | **3.5%** |

**The target of 250 is missed, and no gain in the wait has been shown for this entry.** Only the second attempts clearly fell. In the last run 34 dashboards took over 250 ms. Read from its report, and not traced:

- 22 of them began beside a heavy query, as 166 of all did.
- `totals` had 8. It is the one dashboard that calls from the holder of `bytes` to that of `packets`, and `top_networks` stalls that very connection. Five of its six slowest ran beside one.
- `worst_ports` had 8. It has no rollup, scans 43 million rows in two rounds, and moved 10 to 21 MB when it rebuilt.
- The hourly rollups had 15. Their ends have up to 7 million rows, of which up to 450,000 were rebuilt.

## What is left

- An hourly rollup could be read for the whole bucket, less the nearer side. That halves its ends, and needs states that subtract.
- A member that came back empty still gets its tasks, and fails them first. The census knows, but only after they are sent.
- A small task that lacks a holder rebuilds once for its filter and once for its keys.
- The relay sees a stalled *peer* at once, and a stalled link between two members only when the last batches are overdue.
