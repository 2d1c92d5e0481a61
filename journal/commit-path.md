# The commit path

## The problem

An acknowledgement needs 14 syncs and a commit, so any one of 14 peers can hold it up: with 4 of 28 out, 95% of groups
are broken. The target is a p99 of 250 ms calm and 1 s rough, at 1,800 appends a second. Going round a member must not
store an append twice, and must not show anyone a second slot of the same rows, which could complete a record.

## What was built

1. The receiving peer encodes once. Small batches are encoded on its I/O thread, large ones on the compute pool.
2. It sends 14 pieces to a *home* group. A member syncs its piece and needs no view to do so.
3. If a member stalls, fails or lags, another attempt starts beside the first, in an existing group that fits or
   in a new detour. Whichever has 14 syncs first is proposed.
4. Only one commit is in doubt at a time, and the next is proposed only after a final refusal. So `too_few_peers` is
   true without any fencing, and an append without a producer is never doubled either.

**The home is drawn from the producer and sequence, not chosen by health.** Picking any whole group would make fewer
detours. But clients retry at other peers, and the benchmark's do so after 50 ms of silence, so the same rows would
reach overlapping groups under different slots. Now every peer of a cell draws the same home, and a stand-in group
keeps that home's members in their slots or leaves them out. A test sends one sequence to 28 peers at once past a
hanging disk, and checks who was given what.

That is not airtight. Two tries can still give one peer two slots if they go to different stand-in groups which share a
peer from outside the home, if the home is succeeded between them, or if the client names no producer.

**A replay needs no 14 peers.** If delivery fails, a commit in no group asks the catalog whether the sequence was
committed before. It can add nothing, and returns the first reply or `stale_sequence`.

## Measurements

All on a 32-core machine that others kept at a load average of 85 to 190, so they are pessimistic and noisy.
28 peers, TLS between them, syncs on.

Eight producers of 65 rows, about 240 appends a second in all, one run (load 87), none refused:

| | appends | median | p99 | worst |
| --- | --- | --- | --- | --- |
| calm | 1,437 | 12 ms | 29 ms | 39 ms |
| one member frozen for 2 s, three in turn | 1,462 | 16 ms | 55 ms | 86 ms |
| four frozen at once | 829 | 16 ms | 37 ms | 236 ms |
| one killed | 651 | 15 ms | 45 ms | 63 ms |
| the catalog's leader frozen | 1,099 | 13 ms | 50 ms | 1,285 ms |

These producers wait for each reply, so a pause counts once for each: read the last column. The 4 groups had become 11.

A bulk load of 1.8 million rows ran at 383,000 rows a second on 4.3 cores, or 89,000 for each core used. A small append
costs about 2.1 to 2.3 ms of CPU over all peers, and a quarter of the rows in each hardly lowered that. The profile is flat: a third is the
kernel, and the largest single item is cache misses in the allocator. **So Larchmont's 1,800 appends a second take
about 4 cores.** The full rate has not been measured on a quiet machine here.

## Past capacity

By accident the first full-rate run had 5.7 cores' worth of a crowded machine, and it collapsed: 8,825 hedges, and the
4 groups grew to 36. The rule "a member lags at four times the tenth fastest" is true of *some* member all the time
when threads wait for a core. Each hedge was 14 more pieces, and each waiting piece polled its own timer.

0f1eaba also compares with how long appends usually take, passes by four members at most, looks round less often as an
append ages, and admits 256 appends on a peer, not 2,048. Before and after, side by side with about 3 cores each (the
limit was 512 in this run):

| | hedges | groups | attempts refused | acknowledged, median | p99 |
| --- | --- | --- | --- | --- | --- |
| before | 10,006 | 36 | 25% | 9.4 s | 48 s |
| after | 3,561 | 14 | 1.2% | 12.2 s | 27 s |

Better, and still bad: the clients' own hedges made 2.8 attempts of each append, and each was carried out in full. The
cause was that admitted appends all ran at once, so that everything on the I/O thread waited behind them, pings too.

Now they wait at a *gate*, unencoded, for 3 s at most. It lets 32 deliveries run while pings are prompt, and as few as 2
when they are slow; a detour also waits longer then. 28 peers pinned to **two cores** and offered the full rate, one run
each:

| | hedges | groups | `no_quorum` | refused | rows a second | acknowledged, median | dashboard queries, median and worst |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 256 at once | 5,662 | 36 | 3,970 | 75% | 19,700 | 13.7 s | 4.2 s, 8.5 s |
| the gate | 62 | 4 | 0 | 57% | 21,500 | 10.9 s | 0.6 s, 1.8 s |

It makes no more capacity, but the overload stays where it began: no detours, no appends in doubt, and queries go on. On
6.1 cores of the crowded machine: 14 hedges, 4 groups, 5.4% refused, 87,000 rows a second, a median of 1.1 s. A refused
append has still been parsed; refusing before that is the next thing to try.

## Wrong guesses

- That members parsing a piece and writing it out again was a large part of the cost. Passing it as bytes (6a9f779)
  raised small appends from 111,000 to 122,000 rows a second in one pair of runs on equal cores, and from 72,000 to 76,000
  in another: under a tenth. What would change the cost is fewer messages: one set of pieces for all the appends that a
  peer receives within some milliseconds. That was built later, with a new gate: see [small-appends.md](small-appends.md).

## Not measured

A detour is not asked for at the first stall. Each one costs a stripe and a move, so a new one waits 100 ms or more
unless the member is known to be gone. The 100 ms is a judgement, not a measured optimum.

## A commit names its token

A peer checks a token against its own view, which rests for 250 ms between updates in a large cluster and lags further under load. And a body may
take seconds to arrive after the check. So a revoked token could still append. Reading the latest snapshot before each append would add a round
trip to every acknowledgement. Having the revocation wait for every peer would let one frozen peer hold it up. Instead the commit carries 9 bytes that
name its token, and the catalog refuses it if the token is gone. It looks at the producer's record first: a second delivery of a commit that came
before the revocation must not be answered with a refusal, which is final.
