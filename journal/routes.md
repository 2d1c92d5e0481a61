# The shape of a query that is not linear

## The problem

A filtered, grouped sum needs columns from up to three families, on three peers for each slice. Something must travel,
any of the three may freeze half-way, and no peer may end up with every family of a row.

## What travels

| option | bytes a row | what the receiver learns | |
| --- | --- | --- | --- |
| raw values to one holder | the columns' width | whole families; over several queries, the record | breaks invariant 1 |
| bitmaps and group numbers, pushed along a chain | 1/8 for a filter, log2(groups)/8 for keys | which rows are alike | a stall restarts the chain |
| the same, pulled by a lead | the same, and bitmaps come back | the same | chosen |

With a lead, each step is a call that changes nothing and names all it reads. So the answer to every failure is the same:
make that one call again somewhere else. There is no query state to repair, and dropping the root's future cancels
everything. The cost is a round trip for each step where a chain would have one hop. Only the pull form was built.

The lead is the holder of the keys, because the hash table is the expensive part and the keys then never move. The
measures' holders aggregate into plain arrays. Measured on 100 million rows and 28 peers, for a week:

| query | families | network bytes a row |
| --- | --- | --- |
| filter, key and measure in one family (`slow_flows`) | 1 | 0.003 |
| a filter here, a measure there (`loss_to_network`) | 2 | 0.10 |
| 20 groups here, values there (`approx_count_distinct` by app) | 1, but sketches come back | 0.41 |
| tens of thousands of groups here, a measure there (`top_networks`) | 2 | 2.1 |

## The time column is nearly free

Almost every query has a window, and many group by hour. That would put the time column's family into every plan. So
appends are cut into zones at the hours, late rows included, and the directory, which all 14 have, stands in for the
column wherever only the hour matters. Only zones that a window's end cuts are sent to the time's holder, in parallel
with the first filter. An append so scattered that cutting would pad it by a quarter keeps wide zones, and its stripe
takes the general plan.

Sorting a stripe's lines by hour at sealing was considered and dropped: an open and a sealed fragment would then number
their lines differently, and members do not seal at the same instant. With one order, a snapshot is a prefix.

The price is many zones: a stripe of 65-row appends has about 5,500. A first profile of a one-subscriber query showed a
fifth of its CPU in walking them, once for each slice. A directory now remembers each slice's filled lines, and
readers visit only the zones that their selection touches.

## Failing when fewer than ten are there

A two-phase query could often be answered with five members out, from the holders that happen to be alive. The brief
says that it must fail. So every round asks all 14, with nothing to sum if need be, and that *roll call* also decides the
error: it is the only place that counts, stripe by stripe, who has what. If members lack different stripes, the relay asks
again for each set of stripes with the same holders. A short query now spares the call where its tasks have met ten such
members: see [short-queries.md](short-queries.md).

## Where an expression over several families runs

It must run at a slot that may see them all. Each of 14 slots is blind to one family, so for an expression that names
all families but one there are about 14 / F such slots, and four losses can take them all. Peers from outside the group
then stand in. A cluster of barely 14 peers has none, and the query fails with `too_few_peers`. The SQL fuzzer found
this (three-family keys, four of 14 frozen); at first the query was retried until it timed out. Showing the rows to a
blind member instead would answer it, and break invariant 1.

## Rounds keep nothing that matters

Top-k and exact quantiles ask several times. A lead keeps its partial result for a while, but each round describes its task
in full, and each round's bound holds by itself. So a lead may die between rounds, and stripes may move.
