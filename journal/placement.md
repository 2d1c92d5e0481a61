# Placement: cells, homes, detours and successors

The code is `crates/catalog/src/placement/`. It is pure, and runs on the peer that proposes: see [logged-effects.md](logged-effects.md).

The number of homes, and relief, have since been replaced: see [even-shares.md](even-shares.md).

## Groups never change

A commit is valid if its group is open. With changing members it would need a version of the group, and so would every
reply to a query. Instead a stripe moves to another group, by one mechanism for repair, draining and folding.

- A **home** is an open group with no parent. A cell has `peers x groups_per_peer / 14` of them, rounded up.
- A **detour** differs from its home only in the bad slots. Any open group that fits is reused first, and a cell keeps at
  most 32 open detours.
- A **successor** takes a home's place for good, and becomes the parent of it and of its detours.
- A closed group never opens again, and is dropped with its last stripe. So a refused commit is refused for ever.

## One group for each peer

Two was the first guess, so that repair and rebuilding would fall on more survivors. Each of three machines of 8 cores ran all
three settings, in a different order: 28 peers, 20 million rows, 6,000 rows a second from 9,000 producers, rough, 833 queries
(2b51663). Each cell lists the three machines, in ms:

| groups a peer | query p50 | query p99 | acknowledgement p99 | cores used |
| --- | --- | --- | --- | --- |
| **1** | 41, 40, 58 | 425, 392, 1,255 | 318, 258, 2,429 | 3.4, 3.3, 3.8 |
| 2 | 119, 53, 87 | 1,176, 2,053, 1,400 | 991, 2,718, 1,113 | 4.2, 3.6, 4.1 |
| 4 | 84, 98, 968 | 2,534, 2,767, 4,438 | 3,717, 3,093, 11,415 | 4.0, 4.1, 5.0 |

One wins on every machine at both percentiles of queries. A query's calls grow with the groups, fewer appends share a message,
and each frozen peer breaks more groups. What it costs was not measured: a lost peer is rebuilt from 13 others, not up to 26,
and its successor carries twice a peer's load, not one and a half times.

## Never a second slot

A peer that holds two slots of the same rows may see every family. Two ways to rule that out were weighed:

| rule | what it costs |
| --- | --- |
| Remember slots for a home and all its descendants | One small map for each home. But every detour binds a spare peer to one slot for ever. With 16 peers, two detours use up both spares, and the next death stops appends. |
| Remember slots for each stripe (`Stripe::past`) | Two entries for each slot that a move changes. Detours are free to use anyone, and only the stripes concerned are constrained. |

The second was built; the first fell to the count above and was not. Its price is that a stripe may be unable to follow its
home to a successor. It then stays in a closed side group. The successor is chosen to avoid that where it can. In a very
small cluster a stripe can run out of peers that may take a slot, and stays degraded until the old member returns.

The rule also covers pieces that never commit: a writer passes the slots of its earlier attempts as `held`, and a stripe
born in a detour remembers the members of its home that the detour left out. Not covered: a later move does not know of an
attempt on any other group, and nothing knows of a client that sends the same rows again to another peer.

A property test runs 300 random detours, closings, moves and abandoned moves on 16 to 39 peers. After every step it checks
the rule, that no empty closed group is left, and that the number of homes is unchanged.

## Groups under long churn

On 20 machines under faults, 3 groups became 70 ([faults.md](faults.md)). Detours took any spare for any slot, so soon every
spare was *torn*: it had had one slot of some of a home's stripes, and another slot of others. Any successor was then closed
to some stripes, and each batch of those kept a group of its own. `lineage.rs` now counts who has had what under each home:

1. A slot goes first to a peer that has had only that one, then to a fresh one, then to one torn already. Within each kind it
   goes to whom the fewest stripes must refuse, then to whom the most have spent already. Failure domains still come first.
2. A home that had to seat a torn peer gets another successor as soon as a peer that has had only that slot is up, usually the
   old member. The stripes left behind then fold. It costs a second copy of that slot, and happens only where spares ran out.

`state/tests/churn.rs` drives the state machine through 200 outages past the grace, two at a time, and 2,000 stalls, with
appends throughout and every move carried out. Each peer is its own domain. *Extra* is the groups that are not homes, at rest
at the end. *Stranded* is the mean share of stripes that cannot be repaired during the last 50 outages. Three seeds, at 2
groups a peer. There are about 2,100 stripes, and 450 at 140 peers, where a stall finds another home.

| peers | outages that are for good, with a newcomer | extra before | extra after | stranded before | stranded after |
| --- | --- | --- | --- | --- | --- |
| 20 | none | 1,315 to 1,343 | 1,074 to 1,176 | 65 to 68% | 65 to 68% |
| 20 | 1 in 10 | 1,276 to 1,369 | 1,157 to 1,327 | 56 to 62% | 55 to 63% |
| 28 | none | 993 to 1,088 | **0** | 10 to 16% | 10 to 11% |
| 28 | 1 in 10 | 1,058 to 1,131 | 106 to 325 | 4 to 6% | **12 to 17%** |
| 35 | none | 693 to 736 | **0** | under 1% | under 1% |
| 35 | 1 in 10 | 624 to 720 | **0 to 3** | under 1% | under 1% |
| 42 | none | 263 to 364 | **0** | under 1% | under 1% |
| 42 | 1 in 10 | 65 to 135 | **0** | under 1% | under 1% |
| 140 | either | 0 | 0 | under 1% | under 1% |

Four times as long, with deaths (one seed), 35 peers ended with 4 extra groups, and 42 and 140 with none.
At 1 group a peer, 35, 42 and 140 peers had no extra group in any run, nor had 28 that all return. With deaths 28 went from 889 to
965 extra to 103 to 208, and from 5 to 9% stranded to 10 to 13%.

- **So groups are bounded from about 35 peers,** and from 28 if all return. At 20 they are not. Six spares can each be spent on
  one slot of a stripe, so an old stripe has no substitute for at least eight of its slots, whatever the order of choice.
- **One row is worse.** With 28 peers and deaths, more stripes are stranded late in the run. We believe that following the home
  spends peers that a stripe on its own would have kept. In the first 50 outages it is under 1% either way.
- The first guess was that the order of kinds in (1) would do. With (1) alone, 28 peers that all return still had 269 to 346
  extra groups; with deaths 216 to 360, and 6 to 9% stranded. Without the counts within a kind, 16 to 26% were stranded where
  all return. Doing (2) only for an owner that many stripes had had changed little.

## Repairing what can be repaired

A stripe with two members gone and a peer for only one of the slots used to get neither repaired, since a move ended when all 14
had reported. It now moves to a side group that keeps the members it cannot replace, those that are down being replaced first.
A move no longer waits for a member that is down and keeps its slot: that peer owes the same fragment in either group. If it had
not sealed, the catalog keeps the stripe's entries for it. The stripe still counts as stranded.

The same model, at 1 group a peer and three seeds. *Two short* is the mean share of stripes that stay without both of the absent
peers, in the last 50 outages.

| peers | outages for good | two short before | two short after | stranded before | stranded after | extra before | extra after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | none | 24 to 29% | **14 to 16%** | 66 to 69% | 66 to 69% | 765 to 1,086 | 821 to 1,054 |
| 20 | 1 in 10 | 18 to 26% | **15 to 19%** | 58 to 62% | 64 to 66% | 907 to 1,141 | 1,051 to 1,230 |
| 28 | none | 1.0 to 3.2% | **0.2 to 0.5%** | 8 to 14% | 8 to 14% | 0 | 0 |
| 28 | 1 in 10 | 2.2 to 3.1% | **0.4 to 1.0%** | 11 to 14% | 12 to 15% | 103 to 208 | 161 to 211 |
| 35, 42, 140 | either | 0 | 0 | 0 | 0 | 0 | 0 |

It has a price where peers die for good: each repair spends a spare, so a few more stripes are stranded later, in more groups. A
fragment now was judged worth more than a spare for later. The property test checks, against its own record of who has held what,
that with four members lost as many slots are filled as can be.

On running clusters (fdb8608), two peers at a time were killed for 7 s with a grace of 3, and one of each pair came back with an empty
disk, while appends went on. After each of 44 rounds an answer was checked, and the groups were counted. 28 peers had 3 to 8 and
ended with their 2 homes; 42 peers had 3 to 8 and ended with their 3. No stripe was left stranded. One run each, and every peer returned.

## Giving slots back

A substitute kept its slot, and the peer that came back had none. We had thought that the next repair would use that idle peer, so that
one at most carried a double load. The sizes of the peers' directories after a rough run said otherwise, and in a trace of the slowest
queries the same few peers, with twice the tasks, finished last. A repair prefers the peer that a detour has already put in that slot,
and a returned peer may have no other slot of its old home.

| | |
| --- | --- |
| prefer idle peers in repair | not built. With two homes, half of all deaths are in the home where the idle peer may take only its old slot |
| deal a lost slot's stripes over many substitutes | not built. It multiplies groups, which lost above |
| **relief: a successor in which a peer with two homes fewer takes the slot** | chosen (`relief.rs`). It is a copy, where repair moves ten times as much |

The churn model, three seeds. Peers that are in more than one home, at rest:

| peers | outages | without relief | with | stranded without | with |
| --- | --- | --- | --- | --- | --- |
| 28, all return | 6 | 4, 6, 4 | 1, 0, 0 | 0 | 0 |
| | 20 | 9, 8, 8 | 2, 1, 2 | 0 | 0 |
| | 200 | 6, 6, 7 | 3, 2, 4 | 5 to 9% | 6 to 8% |
| 140, 3 in 10 replaced by a newcomer | 200 | 30, 32, 28 | 14 | 0 | 0 |

The 14 are there because a newcomer joins before the dead peer is removed, and that forms an eleventh home. Among 28, a few peers end
up torn in both homes. The first version, which these figures are of, had two faults that a reader found. It would spend a home's last
fresh spare, so that the next death stranded every stripe. And a peer whose disk had filled was refilled as soon as it had been emptied,
for ever. A new warden forgets who was full or unsteady, which can cost one needless copy.

## Newcomers wait

The first idea was to put each joining peer into the newest cell. Machines start their 36 peers together, so a cell of 140
would span four machines, and no group could have 14 failure domains. Moving peers between cells later would change a
peer's view under its feet. So newcomers wait until joins have been quiet for a second, and are dealt out together, each cell
getting its share of every domain. A new cell needs 14 newcomers from 14 domains.

In the test, 1,700 peers that join machine by machine end in 12 cells of 140 to 143, with every group on 14 machines and every
peer in 1 to 3 homes. In the benchmark, 8,972 proposed joins were in 64 cells and visible after 2.35 s, the quiet second included.

## Groups for each peer

From a model of the least-loaded rule (100 placements, 1,000 random outages of each), not from a running cluster:

| peers | groups a peer | some group is whole with 4 out | some group has all of 5 out | a peer's fellow members |
| --- | --- | --- | --- | --- |
| 28 | 1 | 10% | 4.1% | 13 |
| 28 | 2 | 19% | 7.9% | 19 |
| 28 | 4 | 34% | 15% | 25 |
| 140 | 1 | always | 0.002% | 13 |
| 140 | 2 | always | 0.009% | 25 |
| 140 | 4 | always | 0.021% | 45 |

No setting spares a small cluster its detours. The risk of five out in one group grows with the number of groups, and so does
the number of peers that share a repair.

## Left out

- Relief evens out slots, not bytes. A new home starts empty, and takes only its share of new appends.
- Peers that join one at a time make the cells grow, since no new cell can be formed from them.
- If no other failure domain has a peer to give, a group takes two from one domain, and is not put right when the domain returns.
  Status counts its stripes as `crowded`.
- Appends do not spill to another cell.
