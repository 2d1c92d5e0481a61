# Elections among slow voters

## The problem

A starved cluster changed its leader every few seconds ([bug 425](bugs/425-elections-without-end.md)). In a bulk load of 1,260 peers on 12 cores there were 34 elections in 160 s, and each stopped all appends for 5 to 10 s.
Yet a dead or frozen leader among prompt peers must go within about half a second.

openraft reads its timeout once, and uses it four ways: a follower's wait, a candidate's wait, the lease during which a follower refuses to vote, and the lease without which the leader refuses to write.

| | verdict |
| --- | --- |
| A longer timeout for all | Slows every failover. |
| Restart Raft with a longer one when peers are slow | The leader would lose its term just then. Not built. |
| Give openraft a clock that runs slower under load | Everything would stretch together. But its clock is a static function, and the simulation has all voters on one thread. Not built. |
| **Give openraft a long timeout, and decide outside it** | Chosen. The early election already did so for one case. |

## The rules

The *round trip* is what a quorum of the voters takes to answer a ping now, or four times the cell's wait for a core if that is more. Voters ping each other only after 400 ms of silence, or when somebody doubts the leader.
The shared timeout would not do here: it remembers the slowest answer for 4 s, so five voters that thaw would put off the election that they were needed for.

| a voter | stands after | at least | among prompt peers, before |
| --- | --- | --- | --- |
| whose leader is silent | 6 round trips | 1.1 to 1.7 s | the same |
| whose leader is doubted, and answers no ping | 6 round trips, unless its connection is broken | 150 to 350 ms | the same |
| in an election | 6 round trips and 5 of its own last syncs | 0.55 to 0.85 s, doubled for each term that fails | 0.55 to 0.85 s |

- A voter grants a canvass only once its own silence has lasted 40% of that, or its own pings show a stall. It decides anew each time.
- Silence is counted in steps, so a pause of the voter itself does not count. Nor does the time in which the leader's message waits for the voter's disk.
- A leader used to fall silent by turns when it had no quorum for a lease. Now it steps down, after 1.4 s, and only if pings show that too few voters can be reached, or else after 10 s.

## Proposals that are only slow

In the collapse there were 11,500 pings, 2,230 `submit` and 2,080 `who_leads` and `is_cut_off` a second. Each batch on its way watched and asked by itself, and a new one left every 20 ms.

| | before | now |
| --- | --- | --- |
| batches that one peer sends during 2 s without an answer (computed) | 100 | about 20: each waits longer by a quarter of the silence |
| `who_leads` | 20 a second for each batch | 40 a second at most for all |
| pings of a relay at each look | about 6 | 1 |
| `is_cut_off` from a peer that waits | to 3 feeders every 2 s | to 1, unless that one is in doubt; less often while peers are slow |

These four were not measured one by one.

## Measured

28 peers over loopback, on a busy machine. *Before* is 786362e6. *Now* also has the [shares](shares.md) and the timeouts that follow the cell's lag, and the three were not measured apart.

| | before | now |
| --- | --- | --- |
| a `CREATE TABLE` sent as the leader is killed, ms | 269, 270, 271, 415 | 318, 329, 380, 422 |
| as it is frozen | 457, 457, 511, 516 | 405, 407, 510, 517 |
| every peer is stopped for 0.1 to 0.9 s after each 20 ms that it runs, for 30 s: new leaders | 8 | **0** |
| tables that 8 clients created meanwhile | 0 | 16 |

Voters stand at random within 200 ms, so four runs cannot tell whether a killed leader now takes longer. The waits on that path are the same.

Both cases of `test_slow_voters.py` pass: round trips of 800 ms, and an election with syncs of 600 ms. Ping times above 1.7 s reach the limit of 10 s, and were not tried.
