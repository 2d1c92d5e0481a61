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
