# The cliffs of queries that nobody tuned for

## The problem

On a feed, queries outside the two mixes took about twice DuckDB's CPU, and some took nine times. The target is 1.0, with none above 2.5.

We wrote thirty queries as a flow analyst would, timed them with `tools/row_cost.py`, mended the worst kind, and wrote thirty more. The four sets are in [examples/larchmont/untuned](../examples/larchmont/untuned).
Nothing was tuned after the fourth was first run.

The rows are a feed of 19 million flows and a million errors, on 14 peers of one thread on four cores. The machine had two to five times as much work as cores, and one figure repeats to about 25%.
The crates with no loop over rows were built with `opt-level=1`, except in the first set's "before". DuckDB has no `inet` here, so it gets the cheapest string functions that give the same answer. Every answer equalled DuckDB's.

## Results

**Both targets are missed.** The figures are geometric means of our CPU over DuckDB's, and the worst query's.

| set | before all changes | when it was first run | later |
| --- | --- | --- | --- |
| first, tuned for | 2.10, 9.3 | the same | 1.19, 3.5 |
| second, tuned for | 1.95, 9.2 | 1.74, 5.2 | only in part, below |
| third | not run | 1.51, 83; 1.32 and 3.7 without `by_night` | not run |
| **fourth, not tuned for** | 2.01, 32; twelve above 2.5 | **1.24, 6.9; five above 2.5** | 1.19, 6.2; four above 2.5 |

Rollups serve two queries of each of the first two sets, which are left out. The fourth takes 1.43 of the better of DuckDB and ClickHouse.
Its "before" and "later" are medians of three runs of each build in turn, over DuckDB's one run. Their means were 2.07, 1.93 and 2.04, and 1.21, 1.23 and 1.07.
In the same three pairs the benchmark's mix took 1.11, 1.06 and 1.01 times its earlier CPU, and the unforeseen one 1.11, 0.97 and 0.96. Both builds gave the same rows for all 65 queries.

The fourth's worst are `anonymised` (6.9), `last_seen` (3.6), `fading` (3.6) and `documentation_range` (3.5). Three of them read `src_ip`, which has only 6,043 values here. They were not profiled.

## What each change gains

In ns for a row. Each pair is of the builds just before and after it, with one run of each. Changes that came in one build are told apart by the queries that they touch.

| change | query | before | after |
| --- | --- | ---: | ---: |
| a memo, by the bits of an address that matter | `families` | 411 | 38 |
| | `pools` | 908 | 55 |
| | `first_octets` | 320 | 44 |
| the memo, of several columns | `services` | 144 | 74 |
| its tables forget, and a `LIKE` sees only some octets | `gateways` | 111 | 52 |
| a search knows what every address has, or none | `ipv6_share` | 129 | 31 |
| a thread keeps its patterns, and one search often does for two | `templates` | 1,322 | 906 |
| `LIKE` by pieces | `two_words` | 653 | 260 |
| `<>` is a probe | `not_these` | 112 | 24 |
| two columns are compared by their tags | `land` | 159 | 77 |
| a `CASE` chooses among words | `far_side` | 423 | 172 |
| a cast to `inet` reads the stored bits | `address_range` | 322 | 184 |
| `min` and `max` see each string once | `lowest_address` | 113 | 68 |
| `arg_max` encodes only the rows that lead, and no column is read for NULLs that it cannot have | `largest_flow` | 71 | 28 |
| whole numbers are summed exactly a batch at a time | `correlation` | 69 | 44 |
| an interval with no days is scaled directly | `begun_by_hour` | 115 | 43 |
| text to `TIMESTAMP` runs its pattern only if it would match | `times_as_text` | 1,562 | 799 |
| the usual spelling of a time is read directly | `times_as_text` | 799 | 600 |
| each side of an `OR` is tested where it lives (2.06 bytes a row moved before, 0.43 after) | `either_port` | 21 | 10 to 15 |
| groups with too few rows are not asked for their distinct values | `fan_out` | 922 | 437 |
| | `audience_of_networks` | 553 | 325 |
| large tallies are made in bins, and a page looks only at its groups' entries | `fan_out` | 437 | 228 |
| | `audience_of_networks` | 325 | 203 |
| | `far_ends_by_app` | 441 | 354 |

Three late changes were not timed by themselves: a long `IN` list may have a NULL and still be a probe, `LIKE` by pieces takes `_`, and text that cannot be an address is not parsed as one.

No message and no stored form changed, so peers of version 3 take part as before.

### The memo

The first idea was a quick kernel for each function of addresses. That helps only the functions that one has thought of. Instead `kernel::memo` numbers an expression's inputs as if they were keys, and evaluates one row for each number.
`expr::depends` says how much of an input matters, such as 24 bits or the minute. Where it knows nothing it says all, which is always right.

- A memo sees rows that a `CASE` would have kept from it. So its error is not the query's: the memos are dropped, and the whole expression decides.
- It keeps strings under its own names. Keeping the caller's names would spare a hash for each distinct string of a batch, but a top-k's `Witness` must be shown each string again.
- The first version had tables that grew to 32,000 inputs. On two million far ends they cost as much as they saved: `gateways` went from 104 to 111.
- Messages hardly repeat. After 2,048 rows of which seven eighths were new, a memo rests for 64 times as many.

### Distinct counts

A top of distinct counts used to bring every group's values to the root. Now the first page has each group's rows too, which bound its count. That prunes little where a group has far more rows than values, as with ports.
The sum of the tasks' own distinct counts would be a tighter bound, but needs a new message.

We guessed that merging was most of the rest. After the pruning, the tasks' own tables were: 250 of 350 ns in `audience_of_networks`, most of it misses of the cache and fresh pages. Sizing the merges' tables ahead gained nothing that we could see, and was taken out.
A page is now cut by its entries' fingerprints before any is copied. At first that also cut after a lone string that was larger than a page, which narrows every later page. That was found by reading, when two tests of `test_long_strings.py` ran out of time.
It may not have been the cause: one of them still did on the overloaded machine, and so did the build before all these changes.
Bins gain nothing where there are few groups and most rows repeat (`far_ends_by_protocol`, 292 and 300), and `port_scans` went from 104 to 146 in one pair of runs.

## What stands in the way

- **Arithmetic across families,** at 2 to 3.5 times DuckDB. Two bytes a row must travel, and the profile is flat: copies are 9%, and no loop of ours is over 7% but the exact sum of doubles (16%). DuckDB takes 9 to 16 ns for the whole query.
  Dividing small integers as doubles made no difference that we could see.
- **Messages,** at about twice. Unpacking and finding the strings is a third of a search, and a column that is both tested and grouped is unpacked twice.
- **A query of `errors` costs over 100 ns a row whatever it does,** in waking and calls. The table is small and has many stripes.
- **Millions of distinct values in few groups,** at 1.2 to 1.6 times DuckDB and more of ClickHouse. Two thirds of `far_ends_by_app` come after the scan. The largest part is picking a page's entries from all over a task's tally.
  Every value still goes through one relay to the root. On a cell of 140 machines a week of `count(DISTINCT dst_ip)` did not finish before these changes, and they do not address that.
  A copy in the pages' order would mend that for about 7% of the query (estimated), and double the memory.
- **Many distinct strings as results,** such as every /24. A group's key is its text, which is hashed in each batch and each pass. A word for a network would change the form of keys between peers.
- **A test of the hour prunes nothing.** `by_night` selects only a few late rows. DuckDB skips its blocks by their times and takes 0.4 ns, and we test every row.
- **`numeric` division** takes 128 bits and PostgreSQL's rules, where DuckDB takes a double: three times its CPU.
