# Filling the gaps of a series

A bill by the 95th percentile must count idle intervals. A join of `generate_series` to the sums of 767 switches for a week was refused for memory, and the fleet has 9,000.

| option | |
| --- | --- |
| Rewrite the call as a join to all buckets of all keys | That is the join which did not fit. It reads the aggregate twice, and so cannot go by ranges |
| `lead` and the operator of `generate_series` | No new operator, but rows outside the range and NULL times each need a trick, and a `CASE` around every aggregate loses its bound |
| An operator over the sorted groups | Chosen. It goes by ranges of the other keys, as a window does |

**A wrong guess:** that ranges would bound the memory. They are cut by the weight of the groups that exist, and the idle intervals weigh nothing. 27,000 groups are far too few to go by ranges, and fill to 80 million rows.
So the operator declares that its rows are in the order of their keys, and it is the one input whose order an aggregate is told. The outer percentile then gives up each switch when the next begins.

A month of five-minute intervals for 9,000 switches, which is 80 million filled rows. 14 peers shared four cores of a crowded machine with other tests. Single runs, and every answer was checked:

| busy intervals of each switch | runs | time | most private memory of a peer |
| --- | --- | --- | --- |
| 3 | at the root | 24 s | 24 MiB |
| 200 | by ranges | 14 s | 126 MiB, with the append of those rows |

An outer window or sort still holds all the filled rows of its range, and is refused if they do not fit.

`HAVING` is refused beside it. It could apply before the filling or after, and the two give different rows.

## Shifted times and `to_char`

A rollup is fitted by the relay alone, so `Expr::steady_by` could learn two more forms with no new message: a constant shift by whole buckets, and a pattern whose finest field is no finer than the bucket.
A shift under a zone's clocks is left out, since the zone's offsets would be checked for other times than are read.
