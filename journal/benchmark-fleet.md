# The benchmark on 250 machines

`bench` was one process that made every row, sent every append and folded every row into every question. The fleet has 1.5
billion rows and machines of one core and 4 GiB, most of it the peers'. A row takes about 300 ns to make, so one process would
need 450 s only to make them, before any of 2,000 questions had seen one. And all machines are paid for while any of them works.

All timings here are from one core of a machine that others were loading heavily; alike runs differed by a fifth.

## One program, in step

Every machine runs the same code and meets the others in `gather`, `scatter` and `announce` through machine 0. One machine is a
crew of one, so the daily runs exercise nearly all of what the fleet runs. A leader that hands out jobs would have made two
paths, and a process that does what it is told over a socket. Faults need no messages: all derive one schedule from the seed.

The analysts all sit at machine 0. They send 5.5 queries a second, and in one place they know each other's snapshots at once,
which the test of freshness needs. The price is that a slow machine 0 adds to every wait.

## Splitting the check

Only the last was built. The others were ruled out by arithmetic on measured costs.

| split | |
| --- | --- |
| by questions | nothing to exchange, but every machine makes every row: 450 s |
| by keys | the same, as a row's keys are known only once it is made; or rows travel, and each to many places |
| by rows, merged at machine 0 | a machine's groups for 2,000 questions pack into 339 MB, so 85 GB would go to one core |
| by rows, and merged by questions | each machine sends 339 MB and gets as much on average. Questions of a kind go to owners in turn |

The ledger lies at machine 0 in packed pages, and is dealt out by rows. Had each machine checked what it sent, that of the busiest
switch would have 3.6 times the average, and a machine lost between runs would take its part along.

Checking several runs in one pass would save only the making of rows, which is repeated anyway: the groups of 2,000 questions do
not fit in memory together, so 350 are folded at a time.

## Making it faster

`examples/checking.rs` is one machine's share: 7.2 million rows and 2,000 questions, 512 at a time when this was measured.

| | |
| --- | --- |
| first version (fd47c4e) | 60 to 66 s |
| rows shown to all questions in blocks of 10,000, 50,000, 500,000 or 2 million, four runs side by side | 77, 73, 76 and 78 s |
| rows in order of time, and the rows that alike week-long questions share folded once (f1ae82e) | 26 s |

The guess was that the groups' misses in the cache depend on the size of the blocks. They hardly did. What helped was to see that
most queries have no parameter but their time, and that any two weeks overlap by nine tenths. The shared part is one more fold,
added to each by the same code that merges machines, and a test holds it against folding each question alone.

Sorting an append's arrivals before turning them into times, and writing numbers from a table, took a row from 300 to 230 ns, and
as CSV from 565 to 460. The rows are the same as before, byte for byte. In a bulk load the generator had 0.6 cores to the peers'
4.1 before that, so it was left there.

Six processes checking 1,200 answers over 4 million rows each peaked at 700 MB, much of it freed pages that the allocator keeps
for 20 s. With those given back at once it was 450 MB.

## Losing a machine, and collapse

An append's rows can be made again from a few numbers, but its snapshot is known only to whoever got the acknowledgement.
Streaming receipts to machine 0 would still lose the last moment's, and only a producer's latest append can be asked about again.
So a machine that is to be lost carries no load, and others send its switches' rows, to its peers first. If any other is lost
while appending, the ledger says from which snapshot on it is blind, and later answers are unchecked rather than wrong.

One append without an acknowledgement used to end the run and cost the loaded cluster. Now it is kept, and sent again. With 20 of
30 peers stopped for 24 s, a run gave up and reported 3,797 such appends. The next had them all acknowledged in 4 s, and checked
every answer.

A status asks every peer. The first version asked for one each second, which would have been part of the load that it reported.
Now it does so only while it waits for rest or repair, and never while it measures idle peers.
