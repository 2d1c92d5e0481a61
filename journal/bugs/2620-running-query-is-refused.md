# 2620. On starved cores, a long query is ended halfway with `overloaded`

**Open.** The [last check of version 4](../version-4-checked.md#the-final-run) found it, in `stopping`. An endless query had run for 6.5 s of its 8 s, beside one paused peer, when it got `overloaded`.
Nothing else was asked then. No answer is wrong. But a query that has been let in should run on, and promise 24 says that it survives departures.

**It is probably new in version 4.** The same query had 13 s on 28 peers in two cells, with one member or two relays paused. Three or four such clusters shared eight cores of a crowded machine.

| binary | queries | ended with `overloaded`, after 9 to 13 s |
| --- | ---: | ---: |
| 80fad5c5, version 3 | 23 | 0 |
| version 4 before the fix of [bug 2440](2440-ushers-added-a-round-trip.md) | 7 | 2 |
| version 4 at daf9fa66 | 11 | 4 |

So that fix is not the cause. With 8 s and two clusters, neither binary of version 4 showed it in five queries.

**Cause: not shown.** It was not memory in the two cases where refusals were counted. In all three cases that had detailed logs, the round had gone to further relays.
`Watch::admit` takes a first round for a new query even if it `is_repeated`. A later relay may so refuse it for the queues that the query itself has filled, and `first_of` takes `Busy` as final.
No log names that refusal, so retries that ran out are possible too. Version 3 has the same `admit`.

An attempt to force it filled the queues with other queries, and then froze the feeders. It settled nothing: in four runs the queues twice never got long enough, once the query ran on, and once it was refused before any peer was frozen.

**Left to try.** Log why a round fails. Let a repeated round pass `admit`, and measure what that costs under overload.

**Meanwhile.** Send the query again, and leave the peers some processor time.

**Test.** `overload/test_running_query_is_refused.py` shows it now and then.

A later independent tester saw a lone `HAVING` over 3 million keys with seven aggregates get `overloaded` in 4 of 16 tries, on a machine with five times as much work as cores. That was not traced, and may be the same.
