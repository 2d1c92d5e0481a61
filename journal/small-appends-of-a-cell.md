# The small appends of a cell: few homes, and a postman

The code is `crates/peer/src/append/deliver/{draw,post}.rs` and `Loads::choose`.

## The problem

A real cell takes 56 appends a second, each from another switch. f03f0682 spread them over all 40 homes, and that cost twice.

- **Stripes closed by age, not by size.** Each table had an open stripe in each home. That made 232,000 stripes a day in 64 cells, a third or a sixtieth full.
- **Nothing shared a message or a sync.** A writer's batches ([cost-of-an-append.md](cost-of-an-append.md)) need a writer that is busy, and a switch is not. So each append was 14 calls and 14 syncs.

The second cannot be mended without the first: appends share a call only if they go to the same member at the same time.

## One home at a time

| option | |
| --- | --- |
| The catalog names the homes that take appends | Exact, and the detector knows the cell's rate. But it is a stored field, a command and a duty, only to steer something that may be wrong at no risk. Not built |
| Prefer homes that have an open stripe | A writer with an old view opens a new stripe in the home that has just filled one, so the same two homes would take turns for ever. Argued, not built |
| Always the lightest home | A new home would get all rows for days. [even-shares.md](even-shares.md) had rejected it |
| **All writers draw the same lot from the wall clock, and take the lighter of its two homes** | Chosen. Nothing is stored or agreed, and it is the old choice with another source of chance |

Three details make writers agree. Homes are drawn by their own hashes, so one that a writer passes by does not shift the others. Loads count in whole stripes, so views of different ages rank two homes alike.
And a further lot is added for each stripe that the cell fills in 8 s, which each writer reads off its own view. So a bulk load spreads as before, with no rule about an append's size.

How long a lot should last, in the model of `state/tests/balance.rs`: two days of one table in a cell with 40 homes, where full stripes would be 1,296. Shares are the fullest peer's against the mean.

| a lot lasts | stripes | share of a day | of the last hour |
| --- | ---: | ---: | ---: |
| one append, as before | 2,704 | 1.06 | 1.4 |
| 5 minutes | 1,654 | 1.33 | 4.2 |
| **15 minutes** | **1,398** | 1.69 | 7.5 |
| 30 minutes | 1,365 | 2.24 | 10.0 |

The model has no second table. Larchmont's `errors` fills a stripe by its 4,096 appends in about as long as `traffic` does, and it gains more, since its stripes were the emptier. That makes about 85,000 stripes a day in the fleet, by computation.

**What it costs a short query.** The last hour of a cell is 6.75 million rows, and now lies in about five homes. Its fullest peer has 7.5 times the mean, or 360,000 rows: 3 to 5 ms of a scan, where it had under 1. In return the query calls 70 peers and not 140.
A day's scan has 1.7 times the mean on its fullest peer, which is a quarter of a week's. These are computed from the model. No run on real machines has had a day of small appends.

Counting loads in whole stripes for all appends, as first written, made a bulk load's days less even (1.13 to 1.24 times the mean, against 1.11 to 1.23). So the grain shrinks with the number of lots.

## The postman

An earlier version had one ([crowded-machines.md](crowded-machines.md)), only in large clusters, and [one batcher](one-batcher.md) removed it. This one differs in four ways.

- **It is a member of the group.** The append needs that peer anyway, so it adds no straggler and no timer of its own. The old one was a feeder.
- **It sends with the writers' own code.** `Sender` is generic over what it carries, so batches, lags and the watch for silence are written once.
- **It refuses at once if it knows of a silent or lagging member.** It hears from all 14 a dozen times a second, and a switch once in seconds. The writer then tries another group, without waiting to find out by itself.
- **A failed attempt is simply over.** The old one sent the missing pieces again directly, so members had to expect a piece twice.

It is used when a home takes 15 appends a second or more and the writer itself under 4. The second condition keeps a client that waits for each answer from waiting for rounds too.

Each piece is encrypted under a key that its member has told only that writer. Forwarding the rows to one writer for the cell would be simpler and cheaper, but a second peer would see complete records.

## Measurements

140 peers on four cores of a machine that compilers kept full, 3 million rows loaded in stripes of 25,000, and 56 appends a second from 140 producers. All rows of the table are of one binary, which had [the arbiters' shares](shares.md) but not their final pacing.
Each is one window of 10 s, less the idle cluster's 0.15 cores and 250 calls a second. Counts repeat. CPU times repeat to about a tenth, and the p99s are the machine's.

| | for each append: calls with pieces | all calls | CPU, ms | entries a second | acknowledged, median and p99 in ms |
| --- | ---: | ---: | ---: | ---: | --- |
| any home, directly | 14.0 | 118 | 26 | 46 | 22, 66 |
| one home, directly | 13.9 | 118 | 27 | 46 | 42, 290 |
| by post, rounds of 40 ms | 12.1 | 113 | 27 | 44 | 32, 217 |
| **rounds of 80 ms** | 7.4 | 73 | 21 | 28 | 56, 123 |
| rounds of 160 ms | 4.1 | 43 | 14 | 16 | 119, 200 |

An earlier window with rounds of 80 ms had 4.8 calls with pieces. The difference was not traced; that cluster's views were newer, so its writers may have agreed better on the home.

**Our wrong guess** was that the gain would be the 14 calls. Most of it is the catalog's: appends that are synced together commit together, and an entry costs about 120 calls whatever it holds. Rounds of 40 ms gain nothing at this rate,
since two appends to a round seldom keep the batcher on its timetable. 160 ms would save a further third, but the target for an acknowledgement is a p99 of 250 ms on machines that are slower than these.

The choice of one home gains nothing by itself in such a window. Its gain is the stripes.

## Not done

**The simulation did not catch the planted bug `postman-reports-at-13` in seeds 0 to 193.** The other 806 seeds that `tests/plant.py` would try were not run, and why it escapes was not traced.
The same edit does fail the test `no_append_is_left_with_a_member_that_has_not_synced_its_letter`.

A member still looks up its log's head before and after each sync, and asks three times for the disk's room. That is some microseconds beside a sync of over a hundred, and the look-ups are what notices a log that was deleted or replaced.
