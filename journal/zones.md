# Zones: doing without a whole site

The code is `crates/records/src/zones.rs`, `placement/zones.rs` and `catalog/src/steward/choice.rs`.

## The problem

On 240 peers, switching off the first five stopped all queries and appends for as long as they were off, since the voters were always the first 13. And groups were drawn with no regard for sites.
By arithmetic, 7 to 11 of a fleet's 2,570 groups had five members in any one region of twelve, and one such group fails every query.

## How many members a zone gets

| rule | verdict |
| --- | --- |
| As for machines: the fewest pairs that the cell allows | Not built. With 12 zones it wants a member from each, so a zone of 3 peers in 140 would be in every group, at over three times an even share |
| At most 4, and move only what has more | Not built. Few groups would move. But about 2% of groups have exactly four in a given zone, 50 of a fleet's, and some of their 500 other members is nearly always down (computed) |
| At most 2 | Impossible under 7 zones, and uneven when one zone is large |
| **An allowance by size:** 1.5 times the zone's even share of the 14 slots, rounded up, from 2 to 4 | Chosen. If the zones cannot fill a group within that, the large ones get no limit and status names them |

The last clause matters. With one site of 130 machines and ten outposts, a limit of 4 can be met, by putting the ten into every group. That shrinks the cluster to 14 disks.

A zone never makes an append or a drain wait, as a shared machine does. With four zones and one just gone, no detour within the allowances exists until the catalog has marked it down, which takes 10 rounds (argued).
A detour also avoids the zone of the silent member. Otherwise the emptiest zone, which the rule favours, is just the one that has gone.

In the model (`state/tests/zones.rs`; one run each):

| | most in a zone | fullest peer against the mean | |
| --- | --- | --- | --- |
| 9,000 peers, 12 zones, 2,560 homes | 2 | | 8,824 peers in four homes, 168 in three, 8 in five. With no zones it is 8,840, 160 and 0 |
| 140 peers, a rough load, 12 zones | 2 | 1.05 | |
| the same, zones of 30 down to 3 peers | up to 4 | 1.03 | |
| the same, 4 zones | 4 | 1.03 | |
| 12 zones named after the load, 10 homes | 5, then 2 | 1.00 | 19% of the fragments copied |
| the same, 40 homes | 6, then 2 | 1.10 | 18% copied |

Naming zones late has a price that lasts: the week is even again, but single days are up to 2.7 times the mean on some peer, as after replacing peers ([even-shares.md](even-shares.md)).

## The default

| | verdict |
| --- | --- |
| A zone for each /24 | Not built. 300 machines make zones of 254 and 46, which move data for nothing or raise a false warning |
| Sort by address, and give each fourteenth one slot | Not built, though tempting: every group is spread by construction, and the batches of a rollout are the slots. But an outage then takes *all* the peers of a slot, so every detour needs a peer to take a second one ([one-slot-to-a-disk.md](one-slot-to-a-disk.md)) |
| **Sort by address, and use the fourteenths only to break ties** | Chosen. It comes after load in the order of choice, so it cannot unbalance, and nothing is moved for it |

A tie goes to the run of addresses that has the most such candidates left, divided by twice its members so far plus one. Without the first part the last home of a round gets whoever is left over.
In the model, for 9,000 machines, the most that a group has within *any* twelfth in a row is 2 for 1,107 groups, 3 for 1,379, 4 for 74, and 5 for none. With 1,000 machines of 9 peers: 1,232, 1,270, 58 and none.
Drawn at random, 273 of those groups would have five or more (computed).
So the default outlasts a region, but not a region and an unlucky further loss. Named zones do.

Votes are cheap to move, so for them the guess is a rule: no twelfth in a row has over three. Two would need exact spacing, and a vote would move at most joins.
Each look weighs about 256 candidates, since it runs on the leader's I/O thread.

Up to 48 machines a twelfth is no more than four, and nothing is guessed. From 29 on, the founder of a single cell only spaces the first voters out over its seeds.
It first did so for several cells too. Peers are dealt to cells in turn, so that put 10 of 13 voters into one cell of two, which three older tests noticed.

## On running peers

Single runs with 12 named zones, on a machine that others kept several times oversubscribed, and with the upper crates hardly optimised. No query failed in any, and every answer was checked.

| peers | what was out | longest query | longest append, or pause between two |
| --- | --- | --- | --- |
| 60 in two cells, the promise check | three zones in turn: killed, frozen, cut off | 1.3 s | 1.7 s |
| 60, formed by f03f0682 and given zones under load | the same | 1.2 s | 1.6 s |
| 84, `tools/rollout.py` | the leader's zone, frozen | 0.9 s | 1.9 s |
| 420, likewise | the same | 0.9 s | 1.8 s |

Zones that are only guessed were tried in the model, and not in an outage of running peers.

## What is left

- **Peers do not change cells.** A cell that was formed within one site stays there, and status says so. Moving a peer means draining it and having it join again, which an operator can do.
- The seeds are still the first 28 machines. With their site out, a newcomer from `init` waits; a listed peer is found by its cell's detector.
- A zone cannot be taken away again, only changed.
