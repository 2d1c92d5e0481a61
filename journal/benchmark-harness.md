# How the benchmark makes, sends and checks its rows

## The problem

A run must check 2,000 answers, each at its own snapshot, over about 140 million rows, on the same cores as the cluster. Later
it must do so on many machines. A checker that is slow gets switched off, and one that shares code with the engine shares its
bugs.

## Rows are a function, not a file

Each append is named by five numbers (table, switches, two times, a row count), and its rows follow from those and the seed.
The run keeps only a ledger of those names and their snapshots. Keeping the rows would take about 18 GB as CSV. Making them again
costs 0.6 µs a row with the CSV text (131.5 bytes a row, measured), and any machine can make any share.

## The oracle

Options:

- **DuckDB over the same rows**, with a snapshot column. It is the oracle of the tests, but `bench` would then need Python or a
  C++ build, and a copy of all rows. Not built.
- **Hold all rows, and scan them for each question.** At over 50 bytes a row, 2,000 scans would read several terabytes from
  memory. Not built, on that arithmetic.
- **Make a few million rows at a time, and show them to every question while they are in cache.** Chosen. 2,000 questions over
  140 million rows in 771,000 appends took 63 s on 32 cores, with other work on about a third of them.

A wrong guess: a plain array of counts for each exact quantile looked small. With round trips of up to a second in microseconds,
12 regions and 140 such questions, the check peaked at 14 GB. Values over 131,072 now go into a list instead.

The hand-written queries were themselves checked once against DuckDB behind a throwaway HTTP front: 200 questions, all 19
queries, 3 million rows, no difference.

Another wrong guess, in the test that the checker catches doubled rows: that doubling some rows changes every answer. A ratio,
a distinct count and a single quantile can all stay the same. The closing count of both tables is what catches those.

## Bounds that are only probable

`approx_count_distinct` holds its bound with probability 0.999. A run has about 1,200 such values, so an honest sketch misses in
a fair share of runs; and as week-long questions see nearly the same subscribers, one miss repeats in dozens of answers. So
neither "no miss" nor "under 0.1% of values" is a fair test. A miss by up to half the bound again is reported as unlucky, and
anything wider is wrong. Bounds with confidence 1 get no such grace.

## Turning to another peer

After 50 ms of silence a client starts a second attempt and leaves the first running. Dropping the first would save work when a
peer is frozen, but when the whole machine is slow every attempt would be dropped before it finished. Pings are shared: all who
wait for one peer use one ping, and none is sent while that peer is answering others.

The first version went on starting an attempt every 50 ms, dropping the oldest of three. Its first run at the full append rate,
on a machine with five runnable threads a core, ran out of file descriptors, and one append got no acknowledgement in two minutes.
Now a client that has met two silent peers waits four times longer for each further one, and at most 4,096 appends are in flight.

A client does not remember that its own peer was frozen, and pays the 50 ms every time. That is the unkind reading.

## Disk bytes

The first report gave each phase of loading its growth on disk. It once said 0.000 for the small appends, because the bulk load's
open stripes were sealed and shrank meanwhile. The figure is now cumulative, and the small appends alone take a run of their own.

## Larchmont's families

`bytes` is the measure of most questions, so it sits with as many of their keys and filters as half the table allows. `dst_asn`
would gain from joining it (`top_networks` reads every row of both), but a network says nearly as much about the far end as its
address does, so it stays apart from `subscriber_id`. This was reasoned, not measured.

## A budget of retries

The client used to retry every refusal for two minutes, so an overloaded cluster got each query dozens of times, and no query was ever
reported as refused. Now ten requests earn one retry. Making a request wait until a retry has been earned was rejected: in an outage no new
requests start, so nothing is earned, and 9,000 producers would stay stuck after it. An unpaid retry waits a second instead. Dead peers
and a first silence are free, since with 4 of 14 peers out over a quarter of all requests need them.
