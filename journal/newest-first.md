# The newest first

## The problem

Nearly all queries are about the last weeks. A refill went from the oldest stripe, and its peer counted as out until it lacked under 32. By computation 13 months take an hour, and the last week alone a minute.
A new rollup also began with the oldest stripes, and served the newest week only at its very end.

## Refills

A member now acquires by the day of a stripe's last row, the latest first. Stripes with more members down still go before those. Moves begin with the newest stripes too.

The answer to a ping had two bytes that said whether the peer was refilling. They now hold the day from which it lacks under 32 fragments. A relay does without the peer only if the round's window begins earlier.
Version 3 reads any number but 0 as "refilling", and sends 1, which is taken for "all days". So it needs no gate. A wrong day costs only time, since a peer that lacks a fragment has stand-ins rebuild it.

| other options | why not |
| --- | --- |
| The id above which it lacks nothing | That needs more bytes, and the relay would look at each task's stripes |
| Hours, counted back from now | Both ends would need the same clock |

## Rollups

A builder takes the stripes that wait from the highest id down. Nothing in a chain needed the order of time: keys are numbered in the order of the builds, and a trim looks at each build.

It costs old snapshots something. A query reads only those first builds of a chain that its snapshot sees in full. So a snapshot from before the newest stripe that a new rollup began with uses none of that rollup. Its answers are the same.

Neither change was timed. The tests show the order, and that holders serve the recent days while they lack the old ones.
