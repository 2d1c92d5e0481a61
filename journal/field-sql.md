# The SQL of the field

## The problem

Of the queries that network operators ask every day, many were refused: any time zone but UTC, `time_bucket`, `generate_series`,
addresses as `inet`, and a dozen aggregates that worked only above another aggregate, or nowhere. `ROLLUP` and `CUBE` worked, with one
scan for each set. Each had to come with PostgreSQL's meaning, and without a new way to gather rows.

## Which way `AT TIME ZONE` converts

In PostgreSQL it depends on whether the operand is a `timestamptz`, and we had no such type.

| | |
| --- | --- |
| Take every time for an instant | `ts AT TIME ZONE 'Europe/Oslo'` does what newcomers expect, but the usual `ts AT TIME ZONE 'UTC' AT TIME ZONE ...` needs a special case, and our columns call themselves `timestamp without time zone` |
| Trace each operand to its source, as for `numeric` | constants are folded on the way up, and `now()` would lose its mark |
| **A type that only the planner has** | Arrow's timestamp with a zone. The peers see one type, so a cast between the two costs nothing and hides no range |

The scalar fuzzer compares times as text, so PostgreSQL's `+00` now checks the type of every expression too.

The rules come from jiff, built in. chrono-tz was linked already, but ends in 2099 and does not list a zone's changes, which the
rollups need. The first test failed on Havana in November 2026. That was no bug: the oracle's edition of the rules was older.
Tests of single changes now use dates in the past.

## Local days from hourly rollups

An hour in UTC is an hour in Oslo, so the root can convert the rollup's buckets. But not always: Oslo was 43 minutes ahead until
1895, and Monrovia 44 behind until 1972. Requiring a lower bound in the query would leave out the simplest queries, and ignoring
old rows would let a rollup change an answer. So a fit says from when it holds (`aligned_since`), and the chain of builds is read
only as far as the first that has an earlier row.

## The aggregates

None has a new kind of state.

| | made from | the other way, and why not |
| --- | --- | --- |
| `corr`, `covar_*`, `regr_*` | five exact sums, one of them of products. They add up, so rollups keep them | the variance of `x + y` gives the covariance, but rounds `x + y`, and loses every digit when the two differ in size |
| `percentile_cont`, `median` | the search for an exact quantile, for both neighbours at once | |
| `mode`, `bit_or`, `bit_and`, `string_agg(DISTINCT)` | the pages of distinct values that `count(DISTINCT)` reads | a second `GROUP BY` in SQL would need every pair of key and value at the root at once, and would lose top-k. A state of one word would be cheaper for `bit_or` of many distinct values, but flags have few |
| `first`, `last`, `arg_min`, `arg_max` | the least or greatest string, of the order's key followed by the value's | finding the extreme first and its row second would send one value for each group back to every peer |
| `count(DISTINCT (a, b))`, `(a, b) IN (...)` | the row as one string | |

A rollup keeps no distinct values, but its keys are such values, each with a count of rows. So it serves these aggregates of its keys.

`IN` on rows has three outcomes, and NULLs on either side decide between two of them. Spelling that out with subqueries of one column
takes 3^k of them for k columns. The peers instead hash the rows once for each pair of patterns of NULLs. Above the aggregates, only
rows that have a NULL are compared with all others.

`last(page, ts) ... GROUP BY visitor` is a whole record of a table of three columns. So the arguments of such aggregates count as keys
in the refusal of a `GROUP BY` on every column.

## Subtotals

When one set has all the keys, the others add up its groups at the root, and a `CUBE` of three keys reads the rows once and not eight
times. Only counts, narrow sums and extremes do so. A sum of doubles would be rounded twice, and the promise for values that cancel
would not hold. The root uses DataFusion's own `sum` for this, since ours keeps five big integers for each group.

## Series

DataFusion's `generate_series` takes only constants, and a list that is then unnested must be whole in memory first. Gaps are filled
between `min(ts)` and `max(ts)`, or for each key, so we have an operator of our own, which makes one batch at a time. It needs no limit
of its own: the timeout and the limit on an answer's rows end it.

## Addresses

| | |
| --- | --- |
| Functions on strings alone | `10.10.0.0/16` sorts before `10.9.0.0/16`, and `::1` differs from `0::1` |
| A new kind of value, of 137 bits | every table of keys, every state and the joins' maps would need a case for it |
| **A type that is held as a string which sorts rightly** | grouping, extremes, sketches, joins and rollups take it as it is |

`src_ip::inet << '10.0.0.0/8'` is the commonest use, and printing, parsing and encoding each address for it would waste the packed form, in
which a network is a range of tags. That test runs before any guard, so it must not fail. A string that is no address is therefore in no
network, as for `in_subnet`, where PostgreSQL would end the query with an error. That holds on every route.

## What it costs

The CPU time of all 14 peers for a query over 2 million rows with no rollup, in ns a row: the least of three runs on a busy machine.

| | ns | beside | ns |
| --- | --- | --- | --- |
| `src::inet << '10.1.0.0/16'`, on the packed tags | 9 | the same by `&&`, which prints and parses each address | 270 |
| grouping by `network(set_masklen(src::inet, 24))` | 447 | | |
| grouping by the day in Oslo | 71 | by the day in UTC, which the directory knows | 9 |
| `last(rtt, ts)` | 71 | `max(rtt)` | 17 |
| `corr(rtt, bytes)` | 81 | `var_pop(rtt)` | 24 |
| `median(rtt)` | 65 | `quantile_disc(rtt, 0.5)` | 42 |
| `CUBE` of three keys | 29 | its finest set alone | 27 |
| `count(DISTINCT (src, port))`, nearly all distinct | 1,210 | of the two joined by `\|\|` | 1,060 |
| `(src, port) IN` about 90,000 rows | 1,210 | one computed string `IN` as many | 2,140 |

Prefixes and local days are therefore worth a rollup. A prefix could be taken from the packed tags too; that is not done.
