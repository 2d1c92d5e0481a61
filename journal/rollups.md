# Rollups

## The problem

Only plain sums are linear in the stored symbols. A sum by region, a histogram or a quantile is not, so it needs the
holders of the data, and waits for a stand-in when one is frozen. Those are most of what dashboards ask. A rollup is
linear in its own counters, whatever went into them, so it can be coded and read from the first ten replies.

## Cutting in ten: by values or by keys

- **By values.** A line is one cell (a key in an hour), and its ten slices add up to the counter. Every member has a
  symbol for every cell. If members are shown the keys, they can filter and group before they reply.
- **By keys.** Keys are numbered, and key *n* goes to slice *n* % 10. A line is ten keys in one hour. Members can only
  add up hours and builds; the relay decodes every key, and filters and groups after that.

Both were built on the same sheets and kernels (cf0e8a2, `cargo run --release --example cuts`). One group's week of 168
hours and one counter, all hours added up, the best of 15 runs on a busy machine:

| keys, share of cells filled | cut | bytes stored | fold, all 14 | bytes of replies | decoding |
| --- | --- | --- | --- | --- | --- |
| 1, all | values | 67 kB | 42 µs | 0.6 kB | 6 µs |
| | keys | 60 kB | 24 µs | 0.5 kB | 16 µs |
| 480, all | values | 5.5 MB | 5.2 ms | 43 kB | 173 µs |
| | keys | 0.6 MB | 0.6 ms | 6 kB | 33 µs |
| 9,000, all | values | 99 MB | 119 ms | 670 kB | 3.3 ms |
| | keys | 11 MB | 12 ms | 98 kB | 0.3 ms |
| 9,000, 5% | values | 5.5 MB | 7.2 ms | 632 kB | 3.2 ms |
| | keys | 2.5 MB | 5.3 ms | 86 kB | 0.3 ms |

By keys wins ninefold on full sheets, and still wins when only one cell in twenty is filled and most of a line is
zeros. The table leaves out what values could gain: with public keys, a query that keeps few groups would have
replies and decoding near zero. That would not touch the fold or the storage, which are the larger costs, and it would
show every key to all 14. So by keys stays, and the keys are coded too, as opaque words in the same reply.

The price is that one relay decodes every key of a rollup, even for a filter that keeps one. So the planner weighs a
cell as 50 rows, and a rollup with over 100,000 keys in a group is abandoned. Larchmont's errors by switch, port and code
have about as many keys as rows, and get no rollup. (The 50 and the 100,000 are estimates, and were not tuned.)

## Chains: a week is not 300,000 reads

(A chain is now a cell's, and buckets can be minutes: see [cheap-dashboards.md](cheap-dashboards.md).)

Members can add two builds only if both number their keys alike. So a group's builds of one rollup form a *chain* with
one growing list of keys, and each build stores only the keys that are new. A merge is then just a read whose result is
kept: every member does it alone, with no traffic. Builds merge like a binary counter, up to 100,000 lines.

What that costs:
- An old snapshot can use only the builds that it sees whole, so once its stripes have been merged with later ones
  those rows are scanned. The answer is the same.
- A chain belongs to a *home*, and covers its detours' stripes too. At first it belonged to a group, and was dropped when a
  stripe left. Then replacing one dead peer of 28 would have sent half of all dashboard rows back to the raw routes until
  every stripe had moved and been rolled up again. Now the home's successor inherits the chain, and the newcomer mends its sheets.
- A member that lacks a build mends its sheets from ten others. If five lack one, the chain starts afresh.

## Edges

Buckets are hours or days. A build's whole buckets within the window are read, and so is a bucket that the window cuts only
beyond the build's rows, as "until tomorrow" does. Stripes answer for the ragged ends. With 1% of rows up to a day late, every stripe of the following
day has a few rows in the edge hour. On 100 million rows, week-long dashboard queries of traffic took 99.4% to 99.8% of
their rows from rollups, and the rest cost most of their time.

## A wrong guess

Default rollups first summed any column by any label. The privacy test found that on a small table they showed
complete records to their builder before anyone had asked a question, since a group of one row is that row. They now
leave out a column of every family.
