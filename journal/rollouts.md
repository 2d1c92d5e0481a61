# Rollouts: batches, and stopping in order

The code is `crates/records/src/batches.rs`, `catalog/src/departure.rs` and `shardcount/src/stopping.rs`.

## The problem

Rebooting a tenth of 240 peers at a time failed 75 of 484 queries: one batch had five of a group, and another five voters. The only advice was one peer at a time, which for 9,000 switches is weeks.

## The batches

| | verdict |
| --- | --- |
| A batch for each slot | Not built. It needs no search, but peers with two slots break it, the voters fall anywhere, and every home lacks a member, with no peer of that slot left to stand in |
| A batch for each zone | Not built. It needs 11 even zones, and touches every home too |
| **First fit, under limits** | Chosen. Two from each group and from the voters, less those who are out; a twelfth of a cell; and one home of each cell left whole |

The whole home is what makes a restart copy nothing: appends go there, and need no detour. The twelfth keeps the first batches from being the largest, when queries must rebuild what they store.

In the model (`state/tests/batches.rs`):

| peers | groups | batches |
| --- | --- | --- |
| 14 to 17 | 1 | one for each peer, so that appends keep what room there is |
| 18 to 27 | 1 | 7 to 9 |
| 28 to 209 | 2 to 40 | 11 to 14 |
| 1,000 | 14, 70 | 14, 13 |
| 9,000 | 2,560 | 14 |
| 9,000, of which 46 are down | 2,560 | 16, and 182 peers held back |
| 9,000 on 1,000 machines, kept whole | 320 | 14 |

Twenty is not proven. A plan goes past it sooner than break a limit, and none that we made did.

A plan goes stale, since votes move and groups are formed. We thought of a command that says yes or no to a batch, but a no can last for ever. So the same command plans again.
Our first loop did that for just the next batch. Under load on 84 peers it often split off a single peer, for a round of its own. Planning again for *all who are left*, and taking the first batch, lets such a peer go with a later one.

## Stopping

One mark in the catalog does it all, since every duty is already given by a rule over the peers' records. The next `Join` clears it. A mark can arrive after that `Join`, so a running peer that finds itself marked joins again.

The hard case is that *all* peers stop, which must be quick and must leave a cluster that starts:

- A voter waits only while it sees a peer that could take its vote, and a quorum.
- Feeders make way only for the next three in line. Had stopping peers simply been passed over, a cold start would have no feeders, and 9,000 peers would call the voters.
- Arbiters do not hand over. A panel spares almost half of its members, and a batch is a twelfth. Following the marks would have shrunk it to 14 in every full stop.
- The detector does not either: another takes over within seconds, and nothing waits for it.
- `dev` still kills its peers, since nobody stays.

Listeners commit before the mark. A cell of 14 gives no append to a marked peer's only group.

A planned stop gets no longer grace. The default is 15 minutes already, and a switch that a firmware has broken must be repaired like any other.

## On running peers

`tools/rollout.py`, with the benchmark's appends, each batch away for 1 s, and every answer checked. Single runs on a busy machine, with the upper crates hardly optimised.

| peers | step | failed queries | longest query, append | older fragments copied |
| --- | --- | --- | --- | --- |
| 84, on 2 cores | rollout, 54 s | 0 of 83 | 0.75 s, 1.0 s | 14 of 854 |
| 420, on 12 cores | rollout, 12 batches in 47 s | 0 of 208 | 0.57 s, 0.74 s | 266 of 4,592 |
| the same cluster, afterwards | a zone frozen | 0 of 97 | 0.86 s, 1.8 s | 54 of 5,460 |
| 420, anew, on busier cores | **no restart at all** | 0 of 208 | 3.0 s, 3.2 s | 280 of 4,788 |

A batch of 36 stopped in 1.4 to 1.8 s.

**The tool failed each of these runs for its copies.** The last row shows that restarts are not needed for them. They come in fourteens, as when rebalancing shifts whole stripes, and these cells passed 100 stripes during the step, at which they get a sixth home.
On 18 peers with no appends, a rollout leaves every fragment's file as it was (`tests/sites/test_rollouts.py`). Under load, "nothing is copied" has not been shown yet.

Two changes followed, and neither has been measured. Rebalancing waits while peers of the cell are stopped. And the tool's stripes are larger, so that no home falls due during a step; it still allows no copy.
The one run after that ran out of time. Its first batch had all ended with status 0, but the tool went on waiting, probably for a pid that had been given out again. It now holds a descriptor for each. An append took 6 s in that run, on cores that builds had filled.

**The one run of 1,000 peers failed.** It had commit f204f762, 12 cores, files on disk, and 13,000 rows a second. No answer was wrong.

| step | queries not answered | longest query, append | fragments copied |
| --- | --- | --- | --- |
| rollout, 14 batches in 305 s | 212 of 1,333, all refused as overloaded | 11 s, 53 s | 70 of 10,528 |
| zone-off | 182 of 222, of which 28 were refused | 55 s, 80 s | 154 of 16,492 |

The overload began with the first batch, whose 84 peers took 12 s to stop. Once the load had ended, a batch stopped in under 2 s. The cause is not traced.
The machine's other 20 cores ran `tools/growth.py`, which was a mistake. 19 GB were free in the middle of the rollout, but only 3 just after the zone's step. So that step may have lacked memory, and `zone-frozen` was stopped.

It was [repeated and traced later](a-thousand-restarts.md).
