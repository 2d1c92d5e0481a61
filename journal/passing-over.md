# A rollup passes over what it cannot hold

## The problem

One stripe with a switch's garbage, such as 100,000 new keys or a zero in a divisor, had the rollup abandoned in all cells and for all later rows. Making it again failed at the same stripe, and took the sound stripes of that build with it.

## The design

A build that fails on its data is halved until one stripe is left. That one is *passed over*: the catalog lists it, builders leave it alone, and queries read its rows as they do for any stripe that no build covers.
The stripes behind it are then tried singly, since halving anew would scan each bad stripe some 20 times.

| where the list is kept | verdict |
| --- | --- |
| In each builder's memory | Five members would each try every such stripe after each restart, and `rollups.pending` would never reach 0 |
| As builds without sheets in the rollup's chain | Reading, merging, trimming and mending would each get a case, and a mistake there is a wrong answer |
| A new field of a cell's records | Views and checkpoints of version 3 have that shape, and it would need a part of its own in both |
| **A second chain, under an id that no rollup has** | Only `View::unrolled` reads it. A mistake costs only speed |

## When a rollup is still abandoned

A rollup by subscriber fails on every stripe, and would scan each for ever. So it is abandoned when a cell has tried all its stripes, and the rollup has passed over at least as many as it holds, in all cells together.
One switch spoils at most its own cell's stripes, which in a fleet is far less than half. It is also abandoned at over 1,024 separate runs in one cell, which bounds the list.

The cost is that an unfit rollup on an old table scans all of it before it is given up. Stopping sooner would also stop at a recent day of garbage, before the sound year behind it.

## What is left

- A table whose first stripe is garbage loses the rollup, as before. Making it again works once the sound stripes are more.
- Garbage that fits is held, and its keys take room from later ones.
- A stripe is the unit, so a switch that sends garbage all the time keeps its whole cell's rows of that time out of the rollup.
- Under a floor of version 3 the rollup is abandoned as before.
