# A second relay, and deputies

**The problem.** A round waited for its one relay as long as that answered pings. With five dead links that was 7 s ([bug 2050](bugs/2050-a-round-hangs-on-its-relay.md)).
Three feeders also relayed every round of a cell, and a model of the fleet collapsed on them at twice the load.
**The decision.** A late relay is put on *trial*, and only a rival that proves far quicker gets the round too (`flow::Trial`, `query::root::cell`). A busy feeder hands rounds to *deputies* (`query::relay::deputies`).
Neither needs a new message, so peers of version 3 serve as rivals and as deputies.

## The trial

| option | |
| --- | --- |
| Two relays for every round | In the model it doubles the relays' work, and the fleet's p99 rises from 1,360 to 1,843 ms |
| A second relay for every late cell | Not built. Cells are late by right: one cell of 64 has the rows of `one_switch`. A budget at the root is no brake either, since each of 9,000 roots seldom sees a query and always has a full one |
| The relay tells the root of its doubts | Not built. It needs a new message, and misses a relay that is starved or lacks the view. If five members are really frozen, it doubles every scan |
| **A race of two censuses** | Chosen. A census needs the relay's view, its I/O thread and its links, and reads nothing. So it measures just what another relay could do better |

1. A cell is late at twice the time by which four fifths of the cells had answered, and 40 ms. Without that it is late at 1 s, and in a single cell at 400 ms.
2. The relay is asked for a census. If that comes back whole, the next trial is when the round is three times as old.
3. After 40 ms a rival is asked for one too. When that is back, the relay has twice the rival's time more.
4. The rival then gets the round. The first whole answer is used, and a rival's refusal changes nothing. The root asks the beaten relay last for 10 s.

Every wait grows by eight times the usual lag. A root has budget for two second relays, and one more for every eight cells, and earns one with 16 answers. Without budget the relay has a second more, and is then treated like a silent one.

By itself, on four busy cores, with all answers checked:

| | before | after |
| --- | --- | --- |
| a feeder with five dead links: the longest of 120 queries | 6.9 s | 0.25 s |
| 140 peers in overload, which refused half the queries, with a zone losing its large packets | | 7 second relays in some 250 queries |

It costs a calm round of over 400 ms one more census, which is 140 small calls.
About one seed of the simulation in ten asks a second relay. Seeds 2, 3 and 10 caught the planted `census-of-a-rival-as-the-answer`.

## Two waits that it does not end

**A heavy query of 5 or 6 s on 28 peers** ([costs-of-version-4.md](costs-of-version-4.md)) had been put down to a fault of the catalog's leader. We froze the leader, and slowed its disk and its link. Queries at other peers then took at most 0.3 s.
Such waits came only when the *root's own link* turned slow under a round that it was relaying itself. Every lead's reply must then pass 10 Mbit/s, which takes 2.5 s for the 3 MB of `subscribers_by_app`, and hedges add more. The benchmark's own runs left no logs, so this is the likely cause, and not a proven one.
A trial cannot help, since the rival's census takes the same link. The root's next rounds go to another relay, and take about 1 s.

003066f0 had such a root give up its round once most pings stayed slow, and ask another relay. The worst wait after each of 16 onsets, with both versions running side by side and all answers checked:

| | mean, s | longest, s |
| --- | --- | --- |
| as it is | 2.9 | 6.0 |
| handing over | 2.5 | 5.2 |

That is within the noise, and it throws work away on crowded cores, so it was removed. We think that the replies are in the sockets before the root can know. A tree would send fewer of them.

**A zone that loses its large packets** had held queries for up to 9 s among 140 peers. We did not get that again on four cores. The old code's longest wait was 3.3 s among 70 peers, and 2.5 s among 140 under a light load. Under more, those 140 were overloaded.
A connection to that zone carries pings until something large is sent on it, and then nothing. So a lead can be cut off from a peer that its relay still hears. In the one round that we read, the relay did without such a peer only after 1.8 s.
That is for the scheduler's hedge to end, and not for a second relay. Whether it does was not measured.

## Deputies

| option | |
| --- | --- |
| Roots choose among more peers | Not built. A fed peer's view is up to a second old, so each of its rounds would begin with a pull. Each root would also need more connections, and knows nothing of who is busy |
| **A feeder that has a round hands the next to one of its three deputies** | Chosen. It knows who is busy, and sends the news with the round. That costs it two calls in place of hundreds, and costs the round one round trip within the cell |

So a cell has twelve relays, and a round that overlaps no other goes as before. A feeder takes the round back if its deputy stalls or fails, and passes a trial's census on to the deputy that has the round.
`test_deputies.py` shows that rounds are spread, and outlive their deputies.

The gain is modelled, and not measured. `model "cells=64 runs=1 slow=1.4 deaths=0.23 queries=300 deputies=0"` and so on, one run each. The mix's median and p99 in ms:

| | three feeders | with deputies | with deputies and a tree |
| --- | --- | --- | --- |
| the usual load | 211, 1,333 | 151, 1,358 | 105, 1,266 |
| twice that | **17,698, 32,771** | 171, 1,420 | |
| three times | | 193, 1,488 | |
| round trips of 18 ms | 263, 1,670 | 248, 2,130 | 213, 1,410 |

Single runs' p99s differ by 40%, so read the medians. The model has no trials.

## What a relay's calls cost, and the tree: not built

A simpler tree was built later: see [branches.md](branches.md).

One cell of 140 on four crowded cores, 40 groups, and `totals` over six days with ragged ends. This was before [the scheduler](../crates/schedule). A round is 139 censuses, 100 batches, 14 reads of a rollup and some 180 pings.
The relay's I/O thread took roughly 19 ms for it. The root passed only most of the profiled rounds to that relay, so the figure is good to about a quarter.

| the kernel | TLS | tokio and futures | `net` | `query` | allocating and copying | the rest |
| --- | --- | --- | --- | --- | --- | --- |
| 35% | 7% | 12% | 8% | 7% | 10% | 21% |

No function of ours has over 1.4%. A member's profile is as flat.

**A wrong guess.** We expected one message for a peer and round to halve this. But the ping, the census and the batch already share one write: the relay made about one `sendto` and one `recvfrom` for each peer.
The kernel and TLS are therefore a floor of about 8 ms for any relay that speaks to all 140. Joining the census to the batch would save the user's side of 100 of 250 calls, which we put at a sixth. It would also tie the census's answer to the end of a scan.

So only speaking to fewer peers halves a relay's work, and that takes a tree. It saves a third of the modelled median among near peers, and a seventh at round trips of 18 ms. Its design:

1. The relay plans all tasks, as now. It splits the cell's peers into ten branches of 14, by zone, so that a branch's calls are short.
2. Each branch's head gets the tasks that its peers lead, and their census lists, in one new message. It runs `Dispatch::all` on those tasks, and answers with one merged reply and with who has which groups.
3. The relay adds up the censuses, since a group spans branches. It still asks in full, and still decodes the sums, because ten like replies must meet in one place.
4. A head that stalls, or loses a trial, is replaced by the next peer of its branch. One reply of each branch is used, so every task counts once.
5. A head would compare only 14 batches to find the late ones, and would not know who is out in the other branches. The model takes the second for free. Try that first.
