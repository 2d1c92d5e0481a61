# Counting the running queries at three ushers

**The problem.** [Admission by pings](lag.md) had three faults. The refusal raced with the query's first round, so a refused query had often been worked on. A feeder saw a third of the queries, so its count was tripled, and six at one starved feeder refused a third of all roots.
And it pinged every cell, which is 64 calls for each query in the fleet.
**The decision.** While there is lag, a root keeps a call open at three *ushers* for as long as a query runs, and begins only when the first of them has said that there is room. The code is `peer::crowding`.

| option | |
| --- | --- |
| Wait for the pings' answers | Every query would wait for the slowest of 64 feeders, twice. Argued |
| Refuse only if several feeders are full | Queries pile up at the slowest, so the others say that all is well. Argued from the earlier entry's counts |
| One usher | [Built and removed](overload.md): every query waited for one peer, and places leaked when the word of a query's end was lost |
| **Three, without duties, of whom the first to answer decides** | Chosen. A peer with little to do gets its core soon. An open call cannot leak, since it ends with its connection. Without lag nobody is asked, and if none answers the query begins |

An usher counts a query as begun also when its answer is no longer wanted. Otherwise the two slower ones would always have room.

## The runs

1,260 peers on 12 cores, beside compilers, with three times the queries for 15 s. One run each.

| the lag that counts | asked a second | most open | answered a second; p50, p99 in ms | refused; p50, p99 | from 5 s after: p50, p99 |
| --- | --- | --- | --- | --- | --- |
| what is usual in the cell | 17 | 63 | 17.2; 1,379, 6,525 | 2 | 186, 1,307 |
| **or the second highest of its feeders'** | 25 | 29 begun, as a rule 18 | 14.2; 2,064, 4,326 | 149; 983, 1,904 | 109, 530 |

**Our wrong guess** was that an exact count would do with the usual lag. The earlier entry had said that this stops rising, and the first run refused next to nothing. In the second, the lag that counted was 80 to 400 ms.

Both runs let a query wait 400 ms in line. The client tries a second peer, so a refusal took twice that. It is now 300 ms.

## Copies

The benchmark's client asks a second peer after 50 ms of silence. In a calm run 9 of the 24 slowest queries had such a copy, so a burst doubled its own work. An usher now holds a query for four lags if another root has just begun the same text.
Two people who really ask the same within 2 s, on crowded cores, cost one of them up to 300 ms. This was not measured by itself.

## Asking beside the snapshot

The count of [hops in a row](round-trips.md) failed in a whole run whose log was lost. We suspected version 4's heads, roll calls, second relays or deputies. None is on that path: on two cores the medians were 8.4 to 8.6 hops, against a limit of 11, and 8.7 to 8.9 on one core.
The root's metrics showed the cause of the slow spells that had never been traced. It had asked the ushers for a third to a half of its queries, and each of those took two hops more.

| option | |
| --- | --- |
| Ask only from a greater lag on | It moves the step, and lets 150 queries and more pile up unseen. Argued |
| Run the query while asking | That was the first fault above |
| Always plan and read the snapshot while asking | In overload each refused query would cost the voters a read, and they are what admission protects. Argued |
| **Do so while 18 queries still leave room, which is under 83 ms of lag** | Chosen. The snapshot takes at least the ushers' one round trip. Refused queries can raise the lag only as far as that bound |

Two cells on two cores beside compilers, with both cores also stopped for 30 ms in every 100. The fewest hops and the median, of one run each. The new build was not fully optimised.

| | coded | one family | ragged ends |
| --- | --- | --- | --- |
| the test's limits | 9.5, 11 | 9.5, 11 | 11.5, 13 |
| before | 9.4, 12.4 | 9.7, 12.7 | 12.3, 15.8 |
| after | 9.4, 10.8 | 9.4, 10.6 | 11.9, 13.6 |

So the two hops are gone. Stops as long as these still fail the test, which is unchanged: each of its hops then waits for a core. That the lost run failed by lag is likely, and not proven.

The test's case of one cell had another two hops, and medians of 6.6, 6.7 and 8.9 against limits of 7, 7 and 9. Its links give the root a timeout of 360 ms, and from 400 ms on a root takes its own link for slow and has another peer relay. It did so in 25 of 36 queries.
That is a way round a slow peer, which `"hedges": false` turns off everywhere else, and now here too. The medians were then 5.1, 5.1 and 7.3. Queries with hedges gain nothing by this.
