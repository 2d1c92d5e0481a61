# A table's life: finds on 5a180357

All were shown on real peers. Every control passed. Causes were read from the source, and no remedy has been tried.
Run the tests with `tests/` on `PYTHONPATH` and `-p conftest`, as `shared/bugs/run` does.

## 1. `load` drops good rows, calls them expired, and succeeds

- **Kind:** confirmed data is lost.
- **Promise:** 1, 35 and 217. A load that succeeds has stored every row within the retention.
- **Trigger:** a CSV with local dates (`01/12/2026`) has a row from a purged time, and the retention is lengthened while its chunk is on its way. There is no `--bad-rows`, no `--resume` and no fault. The window is narrow: the test's proxy fixes the moment.
- **Expected:** 800 rows, and one expired. **Got:** status 0, "has all 801 rows", "200 of the rows just sent were already past the retention", and 601 rows. The other 199 are well within both retentions, and are set aside nowhere.
- **Runs:** 4 of 4, day first and month first. The controls have ISO dates, or keep the retention. Nothing was lost when the dates next to the old row had only one reading.
- **Cause:** `without_closed_times` (`crates/shardcount/src/load/send.rs:285`) calls `sift`, which reads halves of the chunk by themselves. A part with only ambiguous dates fails, and is taken out. Line 261 counts all that was taken out as expired. It shares `sift` with 1001, by another path.
- **Sibling, read only:** numbers such as `1,234`; and a resumed load's missing chunks, which take this path with no race.
- **Remedy:** decode the chunk once, and send the filtered rows as Arrow. Fail if any row is taken out for another reason than its time.
- **Test:** `test_load_drops_good_rows_as_expired.py`

## 2. A peer that has missed a change of a table gives a false `stale_sequence`

- **Kind:** a wrong reply. In (a), a sender that obeys it ("send new rows under a later sequence") would store its rows twice.
- **Promise:** 5 (a retry at any peer, in any format, gets the first reply), 6, 19 and 47.
- **Trigger:** one peer is paused for a moment, and the request is sent to it after the change was answered. The table has had an `ADD COLUMN` before.
  - (a) A column is added, and an append with it is acknowledged. Its retry in another format gets `stale_sequence`.
  - (b) `DROP TABLE t`, `UNDROP TABLE t AS t_old`, and a new `t` with other columns. A producer's first append to the new table gets `stale_sequence` from the old one.
- **Runs:** (a) 57 of 60, and (b) 60 of 60, in three runs. With the peer up to date, 0 of 120.
- **Cause:** the body does not fit the stale definition, so `Append::attempt` (`crates/front/src/http/append.rs:210`) asks `first_reply`, with no digest of the rows and the stale table's id. Its `?` passes on `StaleSequence`, which `deliver` takes as final, and never reads the table afresh.
- **Remedy:** ask `first_reply` only after `table_now`.
- **Test:** `test_retries_across_changes_of_a_table.py`

## 3. `load --resume --bad-rows FILE` overwrites a file that is not its own

- **Kind:** a user's slip destroys a local file. A lead of `listeners`.
- **Promise:** the help says "to this new file"; 71. Without `--resume`, the file is left alone.
- **Trigger:** Monday's load wrote `bad.csv`. Tuesday's stops at a bad row, and is resumed with `--bad-rows bad.csv`. Monday's bad rows are gone, and after a pipe they were the only copy. If `FILE` is the input, the input is replaced.
- **Runs:** 3 of 3 for each.
- **Cause:** `replace_earlier` (`load/bad_rows.rs:147`) renames its draft over whatever is there.
- **Remedy:** keep or refuse a file with lines that the draft lacks. That would guard against 4 too.
- **Test:** `test_resume_and_the_file_of_bad_rows.py`

## 4. A resumed load counts rows as stored that it had set aside for closed times

- **Kind:** a wrong count, and an emptied file of bad rows. A lead of `listeners`, akin to 1001. The table could not have kept these rows.
- **Promise:** 70 and 71.
- **Trigger:** a row is set aside for a closed time. The retention is shortened again, and the load resumed. It says "has all 2 rows" with one stored, and empties the file. A resume without `--bad-rows` gives the same count, with no change of the retention.
- **Runs:** 3 of 3 for each.
- **Cause:** `catch_up` (`load/send.rs:125`) judges stored chunks by today's closed times and flags. The notes do not say what was left out.
- **Test:** `test_resume_and_the_file_of_bad_rows.py`

## 5. With `ignore=*`, a retry gets `stale_sequence` once its ignored key is a column

- **Promise:** 5. A lead of `listeners`. No fault is needed. The retry's bytes must differ, as by the order of its keys.
- **Runs:** 3 of 3.
- **Cause:** the rows' digest (`peer/src/append/digest.rs`) now covers the new column.
- **Remedy:** compare over the columns that the table had at the first commit.
- **Test:** `test_retries_across_changes_of_a_table.py`

## 6. A `float4` parameter in text is read as a double

- **Kind:** a wrong answer. A lead of `clients`, which holds for single values too.
- **Promise:** 14 and 235.
- **Got:** `f::REAL = $1` with `0.1` counts 0 of 2 rows. `f = $1` counts other rows in text than in binary. It was not run against PostgreSQL here.
- **Runs:** 3 of 3 for each of three forms.
- **Cause:** `front/src/postgres/values.rs:29` maps it to `FLOAT8`, and text is not rounded to 24 bits.
- **Test:** `test_float4_and_nanoseconds.py`

## 7. `INSERT` rounds digits below the microsecond, and an append drops them

- **Kind:** minor, and perhaps only one for the documents, since PostgreSQL rounds too. A lead of `clients`.
- **Promise:** 146 ("never rounded"), beside 123.
- **Got:** `2027-01-04 23:59:59.9999996` is stored on the 4th by an append, and on the 5th by `INSERT` (3 of 3). In one trial a `DATE` got the 5th too, and `ts =` that text missed the appended row.
- **Cause:** `stored` (`sql/src/store/values.rs`) reads text by SQL's cast.
- **Test:** `test_float4_and_nanoseconds.py`

## The other leads of earlier testers

| lead | outcome |
| --- | --- |
| a half-written last line of CSV | confirmed once: `12` is stored for `12345` with no note, and `--resume` is then refused. The documents allow it. No test |
| `--create` with `DECIMAL(38,18)` | confirmed once: it makes `DECIMAL(18,18)`. The load then fails with `bad_rows`, and stores no wrong value |
| JDBC's simple mode; approximate answers across the upgrade; `retained_from` after a purge; a stray line among US dates; the repeated or lost `replace`; a second `CREATE TABLE AS` with a ticket; 57P03; `--create`'s guesses of dates and headers; the flows' fields | not tried |

## What held

- **`life_load.py`:** three runs, one calm and two with faults, one of those on two cells. Six tables each had random appends (2,459 in all), changes of retention, purges, `DROP` and `UNDROP` (61), added columns (a time column too), rollups and growing labels. Half or more of the stripes were folded.
  There were 8 rounds of kills, 8 restarts that empty the disk unless a stripe is degraded, 20 pauses and 9 cuts. All 12,337 answers equalled DuckDB's over their snapshot.
  The checker takes the horizon from the answer, and checks it against the retention only in the calm run, before a purge. It accepts any `unknown_table` (982) or expired range (108) at a pinned snapshot. It uses only HTTP.
- **Rollups and times:** 90 expressions of the time gave the same with and without rollups, which served 37 of them.

## Leads, only read

- `forget-producers` takes its table from the peer's own view (`peer/src/producers.rs`). After `UNDROP ... AS`, a lagging peer may forget the renamed table's producers.
- An append of no rows at such a peer may note its sequence in the renamed table.
- Not tried: the drivers' prepared statements across `UNDROP`, and folded stripes or trimmed rollups of real size.
