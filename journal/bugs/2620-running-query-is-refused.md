# 2620. On starved cores, a long query is ended halfway with `overloaded`

**Fixed.** The [last check of version 4](../version-4-checked.md#the-final-run) found it, in `stopping`. An endless query had run for 6.5 s of its 8 s, beside one paused peer, when it got `overloaded`.
Nothing else was asked then. With 13 s on 28 peers in two cells, version 3 ended none of 23 such queries so, and version 4 six of 18. In all three cases that had detailed logs, the round had gone to further relays.

**Cause.** `Watch::admit` took a first round for a new query even if it was repeated. A later relay then refused it for the queues that the query itself had filled, and a refusal is final.

A first attempt to force that filled the queues with other queries, and settled nothing. Freezing the relay of a lone endless query after 4.5 s ended it with `overloaded` in four of seven runs.

**Fix.** A repeated round carries the query's present age. A relay does not refuse it if that is over twice the time within which the first relay could have.
Letting every repeated round pass was rejected: under overload relays often stall, and new queries would get in that way.

**Cost.** A query whose first relay was silent for all that time, 0.4 to 4 s, is let in unweighed. Its tasks also queue by their true age. No message changes.

**Test.** `overload/test_query_outlasts_its_relay.py`. It replaces the first case, which showed the bug only now and then, and could also fail by [bug 85](85-seen-and-never-traced.md). That case passed six of six runs after the fix, on two cores of its own.
