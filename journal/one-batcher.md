# One batcher

## The problem

Small appends shared messages by four mechanisms: a beat on the wall clock, a courier, a postman in large clusters, and the catalog's paces. A gate and a list of laggards
went with them, and most asked whether the cluster was large or crowded. The beat made the median acknowledgement 100 ms.
[small-appends.md](small-appends.md) says why each was built.

The gap and the 400 ms have since been replaced: see [cost-of-an-append.md](cost-of-an-append.md).

## What was built

`flow::Batcher`: an item leaves at once if nothing is in flight to its destination and a short gap has passed, and otherwise joins the next batch. It serves a
writer's pieces for each member (a gap of 20 ms), proposals at each hop (5 ms) and the leader's entries (10 ms). An append at a quiet peer waits for none of them.
A writer sends all its appends of 200 ms to one home, so that they share messages.

Admission is a fixed number of permits. A member is passed by while it is silent, or while it and at most three others have owed a receipt for 400 ms.

## What it costs

28 peers on one machine, 120,000 rows a second in 3,500 appends, with queries. Single runs of 12 s on a shared, overloaded machine, so read only large differences.

| | acknowledged, median | peers' cores |
| --- | --- | --- |
| the beat | 109 ms | 3.8 |
| a gap of 10 ms, each append drawing its own home | 36 ms | 9.3 |

The code as it stands (a gap of 20 ms, one home at a time) was run only with the machine three to six times oversubscribed. Its medians were 301, 766 and 4,520 ms,
against the beat's 143, 182 and 200 in the runs beside them. The newer build also had another scheduler for queries, so the batcher may not be the whole cause.
It needs measuring on quiet cores. The first thing to try is a gap that grows with the last round trip.

The beat bought its CPU with latency, and this trades it back. At that rate each member gets a piece from each writer every 16 ms, so little can share a message within a short
wait. A real cell makes 56 appends a second, where nothing shared a message before either.

Not measured: 9,000 peers on 250 machines, for which the postman and the longer election timeouts were built.

## On a quiet machine

Three rough runs each, in turn, with 28 peers and all the appends: the median acknowledgement fell from 100 ms (4a65fbf) to 35 to 38 (47be936), not to the baseline's 15. Its p99 rose from 192 to 225 ms to 504 to 537, and the peers' CPU from
6.3 to 6.9 cores to 12.3 to 12.6. Those commits differ in much besides the batcher, and the rise in the p99 has not been traced.
