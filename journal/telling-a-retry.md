# Telling a retry from other rows

The catalog took any append under a producer's latest sequence for a retry. A switch that restarted before it had saved its counter got 200 for a batch that was never stored ([570](bugs/570-other-rows-under-the-latest-sequence.md)).
The catalog already kept a digest of the rows, but compared it only when the token had changed. Comparing it always has a risk of its own: a true retry that is taken for other rows
tells its sender to use a new sequence, and is then stored twice. So the question was what the digest really covers.

## The digest

It hashed Arrow's buffers. By reading, those can differ for the same rows (what lies under a NULL, a bitmap with no NULL in it), and be the same for different rows (two slices of one array of strings or booleans).
The first plan was a second, logical digest, with the old one computed beside it for ever, since a record of version 22 may be retried at any time.

That guess was too gloomy. Every format passes through `front::body`'s builders one value at a time, so the stored digests are all of one canonical layout.

| option | |
| --- | --- |
| Keep hashing the buffers | Right today, by accident. The first reader that passes Arrow through without copying would break retries |
| A new digest beside the old | Two hashes of every append, and a kind in each record |
| Take any rows for a retry of an old record | An upgrade restarts everything, which is just when counters are lost |
| **Define the digest as that of the canonical layout, and compute it from the values** | Chosen. Old digests stay valid, and no layout matters |

To check it, f03f0682 took 240 random appends: all nine types, 1 to 1,500 rows, none to all NULL, in four formats. This version was started on its directories, and a column added.
All 240 retries got their first replies, and all 240 other bodies got `stale_sequence`.

For 100,000 rows of 12 numbers and 4 strings, the best of 60 runs on a busy machine:

| digest | no NULLs | a tenth NULL in every column |
| --- | ---: | ---: |
| of the buffers as they lie | 0.4 ms | 0.4 ms |
| of a copy of each column that has NULLs | 0.4 ms | 5.1 ms |
| **of a copy only if something lies under a NULL** | 0.5 ms | 1.3 ms |

The order of the rows counts. So do the bits of a double, so two spellings of NaN may differ. The digest has 64 bits and is no defence against a forger, who could only cheat his own producer.

## Rows that cannot be read again

After `ADD COLUMN`, a committed body may no longer fit (bug 286). The peer then asked the catalog with a digest of 0, and gave the first reply to any body, even to nonsense.
Reading the body again with each earlier set of columns could take many passes over 64 MiB. Instead the record also keeps a digest of the body's bytes, and either digest makes a retry. Hashing 12 MB takes 0.3 ms.
A record of version 22 has none. If its retry no longer fits, it gets `stale_sequence` with its own sequence as `latest`.

A wrong guess: a new column `"V"` might take the values that `v` used to get, so that the same body would give other rows. The test for that failed at its `ALTER`, which refuses such names.

## Senders that change their rows

- **The loader** may send a chunk again without rows whose times have been closed (bug 231), so two runs can send different parts of one chunk. Its mark proves that the chunk is the same. It takes `stale_sequence` at its own sequence for stored, and says so. Its marks have no rows, so they are always true retries.
- **A listener** does likewise after an attempt that got no answer.
- **The benchmark** makes its rows from a seed, so its retries are true ones.
- **The scenario `late-appends`** stamped its row anew for its retry. It failed at once, and now sends the same row.

## Counting expired rows

The count should be just the rows that the reply's snapshot does not show. Only the writer has the rows, and only the catalog knows the horizon at the commit.

| option | |
| --- | --- |
| The writer counts by its own view | Wrong whenever the horizon has just moved |
| The writer counts by its clock and the period | Wrong while expiry is held, or the clock is off |
| The catalog refuses a count made for another horizon | Exact, but each refusal sends the pieces again |
| **The catalog keeps and returns the horizon, and the writer counts by that** | Chosen. A retry has the same rows, and so gets the same count |

A retry that can no longer be read gets the count that the first writer made by its view, which the record keeps too. The key is left out of the reply when it is 0, so most replies are as they were.
The room for producers still reckons 128 bytes a record, since old logs must be refused as they were. The three new fields add 56 bytes in memory, by their types.

## A second look

A tester who wrote none of this found no 200 without its rows, and no true retry that was refused or stored twice.
f03f0682 took appends of up to 70,003 rows in four formats. After the upgrade and an `ADD COLUMN`, each got its first reply in another format, among them compressed Arrow, gzipped JSON and Parquet of several row groups.
So did an empty append, and a retry after `UNDROP ... AS`.
