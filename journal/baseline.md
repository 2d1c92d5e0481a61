# The baseline

Later versions are measured against **5aca03b9470edeb37be91d02df93d054d120b683**, which is tagged `baseline`. It is the first
version that did the whole main job, and it already had rollups. [results.md](results.md) sets it beside the present one.

## 28 peers, 100 million rows

One machine of 32 cores that ran nothing else, and 120,000 rows a second appended. One run of each.

| | baseline | target |
| --- | --- | --- |
| bulk load, rows a second for each core | 156,000 | 60,000 |
| disk bytes a CSV byte, loaded and at the end | 0.46, 0.53 | 0.35 |
| one at a time, against the better of DuckDB and ClickHouse: dashboard | 0.60 | 0.2 |
| adhoc, heavy, slowest | 2.15, 1.81, 1.60 | 1.5, 1.5, 1 |
| network bytes a row: dashboard, adhoc, heavy | 0.007, 0.022, 0.54 | 0.1, 1, 4 |
| acknowledgements, median and p99 | 30 ms, 526 ms | p99 250 ms |
| largest peer | 357 MiB | 256 MiB |

Under rough conditions it collapsed. Of three runs of 1,000 queries, one had a p99 of 45 s, and two ended because an append was
never acknowledged. About two thirds of the peers' CPU went to appends, and nothing limited queries: see
[small-appends.md](small-appends.md) and [overload.md](overload.md).

## 420 peers in three cells

The baseline's one run at this size gave no report. Later code finished, on one machine, with every answer right:

| code | cores | rows | offered: appends a second, queries an hour | query p50, p99 | attempts refused | cores used |
| --- | --- | --- | --- | --- | --- | --- |
| a44e438 | 32, shared | 10 million | about 2,000, 20,000 | 27 s, 54 s | 48% | 14 |
| 7f80785, files in memory | 16 | 2 million | about 3,500, 20,000 | 25 s, 37 s | 43% | 15 |
| 055cb62 | 32 | 20 million | 1,340, 7,200 | 0.72 s, 3.9 s | 0 | 24 |

These are bad. In the last row, queries included, the peers spent 18 ms of CPU for each append, where 28 peers spend under 3. A
peer that takes three appends a second has none to send together, so each is 14 messages, 14 replies and 14 syncs, and every
one of those wakes a process whose caches are cold. Larchmont's own peers would each take one every three seconds. The tiny
appends also leave mostly open stripes and padding: 1.0 to 1.4 disk bytes a CSV byte.
