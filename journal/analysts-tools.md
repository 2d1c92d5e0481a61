# Making analysts' tools work unchanged

**The problem.** Superset's SQL Lab, pgjdbc's and psqlODBC's lists of columns, ADBC, Polars and DuckDB each failed at their first steps.

**How we knew what they need.** `tools/clients` runs each against a cluster and against PostgreSQL 16, whose log gave the statements. All 50 steps now report the same on both:
psql, pgjdbc 42.5, psqlODBC 13, Polars 2.2 with connectorx and ADBC, ADBC 1.13, DuckDB 2.0 and Superset. Grafana was in no registry, so its statements are still only replayed.

## The catalog

[The rewriting into views](postgres-port.md) held. The tools needed a dozen more columns, four tables and four small rules: an array that is known at planning (`current_schemas`), `regproc`,
an array written as a string under `ANY`, and that a CTE over an empty system table is empty too. No statement is recognised.

## COPY

The query runs as a `SELECT` does, and its rows are then written in another framing. So `COPY` cannot get round the guard against raw rows, and has the same limit of a million.
The test compares each message with PostgreSQL's, byte for byte. Rows of a `SELECT` are now written straight into the connection's buffer too, which saves two allocations each. That was not timed by itself.

## Grafana's buckets

`$__timeGroup` is `floor(extract(epoch FROM ts) / N) * N`. Fitting could have learnt that form, but so would the test for the coded route, and the advice. Instead `ts` becomes
the start of its bucket inside that expression, which all three know already.

By our reckoning PostgreSQL rounds the quotient up for a bucket's last microsecond in years after 2600, and we then do not.

## EXPLAIN's advice

[It used to advise](advising-rollups.md) a rollup by subscriber, which was then abandoned.

| option | against it |
| --- | --- |
| Guess from names and types | `switch_id` fits, and `subscriber_id` does not |
| A sketch of each column in the catalog | Memory on every peer, and it tells nothing of pairs or expressions |
| Count over the whole table | A year's scan for an `EXPLAIN` |
| **Count in the newest 4 million rows of each cell, and extrapolate by the growth from a quarter of them** | `EXPLAIN` now reads rows |

Each counter of a sketch is a key of its sheet, so `approx_quantile` by 3,000 keys can be abandoned too. A rollup has no `WHERE`, so a division that the query guards can fail in it.
The test creates all four kinds that are withheld, and sees each abandoned. A rollup can still outgrow its limit later.

## What the scalar fuzzer met

Five new forms changed its random draws, and it found two older cases. `width_bucket` overflowed on decimals of very different scales, and now falls back on numerics.
The other was the fuzzer's own mistake: it gives PostgreSQL constants in the place of columns, which changes the type of a literal after `IN`. We first "mended" our typing, to no
effect, and then saw that PostgreSQL refuses `i IN (d, '1.5')` on real columns as we do. The fuzzer now asks it so.

## Timings

8 million rows on 14 peers, on a busy machine, with a binary built at `opt-level = 1`.

| | ms | CPU-ms |
|---|---|---|
| `$__timeGroup` by the hour, before | 615 | 1,116 |
| Now, from the rollup, as with `date_trunc` | 21 | 26 |
| By 20 minutes, which that rollup does not answer | 691 | 1,266 |
| `LIMIT 0` | 6 | 4 |
| `SHOW CREATE TABLE` | 8 | 4 |
| `EXPLAIN` that counts keys (4 ms before, without the count) | 1,160 to 2,075 | 1,310 to 1,414 |
| A million rows by `SELECT` | 3,332 | 943 |
| By `COPY`: text, CSV, binary | 1,491, 1,119, 555 | 1,277, 960, 417 |
| Over HTTP | 2,690 | 1,027 |

## Left out

- **Superset's virtual datasets of raw rows.** It learns their columns with `LIMIT 1`, which is a raw record. An empty answer would be a wrong one. A view works.
- **`array_agg` and arrays of percentiles.** The engine has no arrays, and text in their form would reach drivers as strings.
- **`INET` columns** need a new stored type. **`SET timezone`** needs a type with a zone in answers. Its error now says what to write instead.
