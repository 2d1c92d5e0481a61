# One budget of moves, and a zone's grace

The code is `records::placement::budget`, `records::state::moves`, `records::outages` and `peer::detector::liveness`. The example `year` measures it.

## The problem

A detector began 128 moves a round however many were under way, so that stuck moves could not hold up others. With slow newcomers that had no bound. One lost peer left 34,892 of a cell's stripes moving,
at 375 bytes each on every voter. Zones are spread over all cells, so an outage does that 64 times. And a move took 15 commands, of which the first wrote a whole volume anew.

## The budget

| in the fleet | | a cell's share of 64 | a lone cell |
| --- | ---: | ---: | ---: |
| begun in a round of a second or more | 2,048 | 32 | 2,048, as before |
| under way | 32,768 | 512 | 2,048, as before |
| where the voters refuse more, whoever proposes | 65,536, or 24 MiB | | |

Every view knows the number of cells, so the shares need no message. The price is that one cell cannot use what the others leave. Its 32 a second are over 150 MB of real fragments, which is far more than its newcomers take.

Within a cell the hard part is moves that cannot end. These were weighed, and only the last was built:

| option | verdict |
| --- | --- |
| One queue, the most endangered first | One stuck group takes all the room for good |
| Call off moves that have lasted too long | It needs a time, and a repair that pieces a fragment together takes minutes. Stripes that were called off need a turn again, which is more state |
| A shared room, and a trickle for groups that have none | In a zone's outage the room is always full, so all moves come by the trickle, and each writes a volume anew |
| **An equal part for each group with work,** filled up once half of it is free | No state and no timer. A stuck group keeps the part that it had, so `n` groups that get stuck one after another hold the share times 1 + 1/2 + ... + 1/n. The voters' limit ends that |

The round's budget goes to the groups with the most members down, and a member orders its work in the same way. A group with five down comes last, since nothing of it can be rebuilt. It used to come first.

**What is left.** Stripes that can never move block their own group once they fill half of its part. That is 256 stripes or more when the other groups have finished. Newer stripes go first, [whatever their table](bugs/2320-lost-stripes-blocked-other-tables.md), so a loss of old ones does not do it. [A loss of newer ones does](bugs/2321-lost-stripes-before-sound-ones.md).
Under a floor of version 3 the detectors keep to the budget, but the voters do not check it.

## One command for many stripes

`MoveMany` takes its stripes out of each volume at once, and a member sends one `HoldsMany` for all that arrived while its last was on its way. Each stripe then goes through the same code as before, so no rule of safety is new.
Moving a pile without unfolding it would be cheaper still. But every reader of `moving_to` would then have a second case.

By the state machine, with 13 months in 64 cells, and newcomers that take two fragments a round. It was built with little optimisation and ran once, on a busy machine, so only the ratios of the times count.

| lost in one cell | moves | rounds | most at once | memory, MiB | commands | µs of a voter for a move |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 peer, the budget alone | 5,674 | 977 | 342 | 0.22 | 85,276 | 516 |
| and the new commands | 5,674 | 977 | 342 | 0.22 | 7,299 | 130 |
| 12 peers, the budget alone | 55,231 | 3,756 | 407 | 0.25 | 829,888 | 570 |
| and the new commands | 55,231 | 3,756 | 407 | 0.25 | 110,305 | 218 |

So a zone's loss adds 16 MiB to a voter for all 64 cells, by computation. At the budget's full rate it takes 0.45 of a core in that build, and at the rate of this run 0.2. Before the budget, and with six times the stripes, one lost peer in each cell added 750 MiB.
The batches gain less with 12 lost, since each group's part is then about 12 stripes, and a volume is written anew for half as many.

**Real processes were tried only in the small.** 28 peers on four busy cores had 1,000 tiny stripes, and a zone of two was killed under appends and queries. Repair took 48 s. None of 76 queries failed, the longest acknowledgement took 0.3 s, and the largest voter grew from 19 to 26 MiB.
The earlier program took 40 s, with more optimisation in its build, so the two say nothing of speed. One run before it, and one of each program with 6,000 stripes, were cut off by their time limits with no result. A lone cell of that size does not reach the budget.
A later run with 1,000 stripes was watched throughout. Loading took 60 s and repair 55, at a steady pace. A new rollup hardly advanced until the repair and two refills had ended.

## A zone's grace

A zone that is out takes an hour of every link to repair, and mostly returns with its disks. So it gets four hours.

The first idea was a second, higher limit on a peer's debt. But when most of the zone is back it no longer counts as out, and its last peers would be past the usual limit at once. So **the debt grows more slowly** while the zone is out, and there is still one limit.
Detectors hand debts on as they did, with no new message. A peer pays at the full pace while one of its groups has four members down, so two zones at once are repaired after the usual grace.

The cost is four hours, and not a quarter, in which most groups can lose only two more members.

A file without `zone_grace_ms`, and `--grace-seconds` alone, give a zone the usual grace. Otherwise an operator's short grace would have come to mean something else.

## A storm

With a random share of all peers off, the chance that some group has five out, by the binomial law:

| off | 643 groups, one for each peer | 2,571, four for each peer |
| --- | ---: | ---: |
| 3% | 2.5% | 9% |
| 5% | 24% | 67% |
| 10% | certain | certain |

Placement can only lower the number of groups. One for each peer would leave a lost peer's work to 13 others and not 52, in every hour of the year, for the sake of storms between about 3 and 7%. It was not built.
