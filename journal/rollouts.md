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
