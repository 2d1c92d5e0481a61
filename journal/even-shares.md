# Even shares

The code is `crates/catalog/src/placement/{loads,balance}.rs`. [placement.md](placement.md) has the older rules that still hold.

## The problem

After a load of one full cell, the fullest peer had 2.6 to 2.8 times the mean, and every scan waited for it. An append drew its home from its
producer and sequence, turned aside from any home with a late member, and nothing made up for it. Relief evened out slots, not bytes, and a
newcomer got an empty home. Two flags chose the number of groups.

## What was built

1. **A peer keeps one slot in all its groups.** Without that, a stripe can seldom move between two homes that share a peer, and a retry cannot go to
   another home. See [one-slot-to-a-disk.md](one-slot-to-a-disk.md).
2. **Homes are formed as the data grows:** 1 + √(stripes / 4), until all peers are seated. A query pays in calls for each home and gains by
   dividing its scan, so the best number grows as a root. At 96 stripes for each peer, every peer gets four homes (fewer in a cell under 112).
   The two constants are judgements from the cost of a call and of a row. They have not been tuned on real machines.
3. **An append takes the lighter of two homes.** It may pass by a home with a silent or overdue member until that is two stripes behind the median. Then
   a writer has a detour formed for it, which is closed once the home is whole and the detour has been idle for 3 s.
4. **Rebalancing** hands a slot from a full peer to a light one, and failing that shifts stripes between homes. It replaces relief, which was its first half.

## The options, in the model

`state/tests/balance.rs` loads 4,560 stripes into 140 peers, as many as a real week. One peer is slow throughout, one for half the time, and two
others at any time. Figures are the fullest peer against the mean. One seed.

| | week | days 2 to 7 | fragments copied |
| --- | --- | --- | --- |
| a further home for each peer at every 96 stripes; detour at a tenth behind | 1.04 | 1.16 to 1.29 | 1,188 |
| all four at once; choice by the sum of the members' squared loads; detour when the members are a tenth behind | 1.11 | 1.36 to 1.75 | 2,511 |
| **all four at once; choice by the fullest member and the home; detour at two stripes behind** | 1.01 | 1.10 to 1.16 | 1,365 |

We had guessed that a tolerance of a tenth would do. But a tenth of a week is most of a day, so whole days were lopsided.

| after that load | week | day 1 | days 2 to 7 |
| --- | --- | --- | --- |
| 4 peers die and are replaced | 1.14 | 2.1 | 1.3 to 1.5 |
| 3 more go for good | 1.17 | 2.1 | 1.3 to 1.5 |
| 5 join | 1.13 | 2.9 | 1.3 to 1.8 |
| 28 peers and 400 stripes: loaded, one replaced, 14 joined | 1.01, 1.01, 1.03 | 1.0 to 1.2 | 1.0 to 1.3 |

Handing over slots by their count left 1.21 after 40 had joined; by bytes it left 1.11. Without a last resort in which a peer takes a
second slot, the 3 deaths left 1.25.

Not built: always choosing the lightest home, which gives a new home all the rows of some hours; and forming all homes at the start, with
only some in use, since a stall would then bring an unused home into every query.

## On running peers

`tools/shares.py`, as of commit 80fad5c5: 140 peers on one machine, 6 million rows in stripes of 3,000, one slow link and two frozen peers at a time. Single runs, on a
machine that others kept several times oversubscribed.

| fullest and emptiest against the mean; groups | before | after |
| --- | --- | --- |
| loaded | 4.09, 0.14; 10 | 1.18, 0.81; 40 |
| one replaced | 4.09, 0; 11 | 1.18, 0.79; 40 |
| 14 joined | 4.50, 0; 12 | 1.29, 0; 44, and still moving when the 100 s were up |

## What is left

- Rebalancing evens out the whole, not each day. The first 240 million rows of a cell are in ten homes only, so a peer that takes over one of those has twice its share of them.
- Slots are handed over one at a time in a cell, so many newcomers take minutes to fill.
- Peers beyond a multiple of 14 are idle until each peer is in several homes. So cells of 17 to 27, 34 to 41 and 51 to 55 peers cannot be within 1.2 times the mean.
- A shift spends 14 of the peers that could repair the stripe, so a cell of under 32 shifts nothing, and relies on appends.
