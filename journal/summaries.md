# Storing an answer as a table

## The problem

A rollup expires with its rows, so a year of capacity planning needed a year of raw logs, or an outside job that read summaries and loaded them back.

## One append

The answer is appended as any body is, so durability, expiry, repair and salvage need nothing new. That bounds a statement at 64 MiB. Several appends under one commit would lift the bound, and were not built: a day of hours for 9,000 switches is 4 MB.

## Retries

Only the chosen options here were built. The others were weighed by reasoning.

| option | |
| --- | --- |
| The ticket alone | At most one copy stores. But the sender does not learn whether one did, and PostgreSQL's clients have no ticket. Kept for statements without a producer |
| Take any statement with the same text for a retry | A nightly job with `current_date` has the same text every night |
| The same text and the same rows | A late row between the two copies makes the second a new statement, and doubles the day |
| A producer in the request's keys, and in a setting of the session | Three interfaces to change, and a setting outlives its statement |
| **`PRODUCER` and `SEQUENCE` in the statement** | Chosen. A digest of the text and the parameters takes the place of [the body's](telling-a-retry.md), so a retry is known whatever its query would give now |

The catalog is asked before the query runs. That costs one more commit, and a retry is answered even after the raw rows have expired.

On the PostgreSQL port an `INSERT` is refused inside a transaction. A program that rolls back and tries again would otherwise have its rows twice.

## A table with its rows

| option | |
| --- | --- |
| Create, append, and drop if that fails | A peer that dies in between leaves an empty table, and `IF NOT EXISTS` then reports success |
| Reserve only an id, and send the definition with the commit | Members note a piece's definition from their views before they acknowledge it, for a salvage |
| **Begin the table in the trash, and have its first commit bring it out** | Chosen. Members know such tables already, and the purge clears up after a dead writer |

The first plan had the beginning claim the name. But a `DROP TABLE IF EXISTS` that crosses it is then answered without leaving a mark, and the table would appear after that answer. So only the commit deals with the name, as of when the statement was asked.

The first rows get no labels, since a table in the trash takes none. Their strings take more room than later ones.

## Values

Casts round, so a stored value is cast back and compared. That one rule covers a fraction in an integer, a time in a date, and a large integer in a double.

## How it was checked

`tests/summaries` races six copies of each statement, and kills or freezes the peer that was asked at eight moments. Its first run found that the PostgreSQL port refused every `INSERT` with parameters,
since it looked for a following `Sync` only after a deletion. It was [timed later](interfaces.md). Neither the simulation nor the promise check sends these statements.
