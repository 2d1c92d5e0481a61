# Repair, and who decides it

## The problem

At 0.5% of 9,000 peers an hour, some peer is always away. Most are back in a minute, and some have an old or empty disk that
looks healthy from outside. Lost fragments must come back with no operator, short restarts must cost nothing, and no crash
halfway may leave a stripe with fewer fragments than the catalog believes.

## The design

**Members pull.** Each peer compares its disk with its view of the catalog, and one small function (`upkeep/chore.rs`) says
what it owes each stripe: get the fragment, seal it, report it, or discard it. Sealing, repair in place, replacing a peer,
draining and folding a detour all go through it. A coordinator that hands out jobs would have to remember them, hand them on
when it dies, and hear of every damaged fragment first.

**The warden is not elected.** One peer of a cell calls the roll each second and proposes moves. Its commands are safe from
anyone, so two wardens are harmless. A peer that nobody calls takes over after 2.5 s, and 0.4 s more for each doubling of its
rank. With "the lowest live id", a peer that keeps restarting would take the post each time, and reset every grace period.
Gossip would spread the cost, but the catalog needs one verdict, and 140 small calls a second on one peer are few.

**Grace is a debt:** up one for each missed round, down one for each answer. A plain timeout never evicts a peer that is
frozen two thirds of the time. Rounds are counted, not seconds, so a warden that was frozen blames nobody; and one that hears
under half its cell resigns.

**Status asks.** The catalog cannot know that a disk was emptied, so every call asks each peer what it lacks, through one
relay for each cell. That is a message to every peer, so it is for people and occasional probes; `/metrics` is for scraping.

**A failure does not close a stripe,** though design.md says so. Peers freeze for seconds all the time, and each would cut
every open stripe of its groups short. A stripe closes early only when a member lacks a piece of it, or when it must move.

## The model

`upkeep/model.rs` checks commits against sealing, moves, repair and deletion under a 2 + 1 code, with the real rule for
chores and the real rule for dropping pieces. In all its 639,780 states, only an emptied disk lacks a committed append. A wider
version, with a third lagging peer and both kinds of restart together, passed in 69,935,187 states (45eb994), but took six
minutes. The catalog in it is a sketch, not the real state machine. It finds each of four planted bugs:

| safeguard | without it |
| --- | --- |
| a report carries the stripe's count of moves | a move is abandoned, the newcomer deletes its copy, the move starts again, and the late report counts |
| a peer deletes only by a fresh view | after a restart its view is from before its seat |
| a stripe has one chore at a time | a fragment is reported while it is being deleted |
| nothing commits below its group's floor | a piece is dropped, and then committed |

The first was missing from the first design, in which a report was thought safe to deliver at any time.

## Figures

28 peers and 20 million rows on one machine, one run each, with three to five times as many busy threads as cores. The times
run from the restart or the kill until status shows nothing degraded.

| | unthrottled (82f76b5) | at 8 MiB/s | sent between peers |
| --- | --- | --- | --- |
| one empty disk, 39 MiB | 1.1 s | 6.2 s | 375 MB |
| four empty disks | 1.5 s | 6.5 s | 1,620 to 1,650 MB |
| one peer dead for good, 15 s of grace included | 19.8 s | 19.5 s | |

Repair was expected to be slow enough by itself, at two fragments at a time and low priority. It took 4 cores for one disk
and 12 for four. A priority inside one process does nothing for its neighbours on a machine or a link, hence the rate. It is
lifted for stripes with two or more members down. Its effect on queries has not been measured.

With the audit attached for 75 s and a grace of 3 s, two peers were killed every 8 s and brought back, about half with empty
disks, so that stripes moved all the time. All 2,894 queries and 2,103 appends succeeded, and every answer was right. Sampled
once a round, there were never more than 8 groups, and 4 at the end.

## Limits

- "Most endangered first" counts members that are down. It does not know of others that are also refilling their disks.
- Stripes are never merged, so the small ones that detours leave stay small. Nor are fragments moved to fill a new peer.
- Peers that answer the roll but stay slow are in [slow-peers.md](slow-peers.md).
