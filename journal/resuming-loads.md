# Resuming a load, and the room for producers

## Loads

A load had 8 appends in flight and knew chunks only by their numbers. At a bad line it dropped the other 7, and reported 200,000 rows
stored where 500,000 were. Deleting that line shifted every later chunk by one row, and `--resume` then lost one row and stored another twice.

| option | |
| --- | --- |
| One append in flight | What is stored is always a prefix, but a load waits for every round trip |
| A digest of the chunk in its own sequence | A late commit from a killed loader and an edited chunk have different sequences, so both are stored |
| A file of digests beside the input | Needs a writable place and the same machine, and does not know that the table was dropped or its producers forgotten |
| Find the stored chunks again in an edited file | Needs a search by content, and is needless if nothing after the bad row is stored |
| **Check before sending, and keep one mark in the catalog** | Chosen. Rows are parsed twice, and each chunk costs one more commit |

The mark is the sequence of a ninth producer that appends no rows: a count of chunks, and 40 bits of a digest of them all. It is saved before
the chunk is sent. `crates/shardcount/src/load/send.rs` has the two rules. A resumed load sends at most 8 chunks again, where it used to send all.
Each run has its own producer for marks, since those of a stopped run may arrive late. If the file has grown, the last chunk is split where it once ended. For both, see [bug 267](bugs/267-resume-after-a-short-append.md).

The price, for 3 million rows of 4 columns on 18 peers of one busy machine, twice each: 255 and 274 ms before, 348 and 337 ms after.

The cutter also took any quote to open a field, though a peer takes `5"` as plain text. It could then cut inside a quoted newline.

## Generations and notes

The marks above are gone. They cost two commits and a read before each append, one after another ([bug 417](bugs/417-slow-load.md)), and three changes to them had lost or doubled rows.
The cause was that the catalog could not do two things in one step: commit rows with the progress, and read the progress while stopping earlier runs. It now does both.

| option | |
| --- | --- |
| One record for the load, with one note | Eight appends commit in any order, so a note cannot say which are stored |
| One command that fences all eight producers | Not needed. A run sends nothing until it has fenced all eight, and it reads each as it fences it. So it sees whatever a slower rival got in |
| The catalog picks the next generation | A client hedges its requests, and the late copy would fence its own run. So the client picks, and a fence is a maximum |
| Notes of 64 bytes | The reply to a fence is an `Outcome`, and the catalog keeps 131,072 of those. 32 bytes hold a count and 64 bits of a digest, where a mark had 40 |
| The row at which a file ended, in the note | It would replace the search for the rows that give the digest. But a torn or blank line would then have to be counted alike in two places. The search stays, and runs only for a chunk that has grown |
| **A generation and a note for each producer** | Chosen. The others were only reasoned about |

Chunks keep their numbers however often a file grows: what a chunk gains is a second append by the same producer, with the whole chunk's digest. So the list of former ends went too.
A resumed load sends exactly what is missing, where it sent up to eight chunks again. It refuses if any of its eight producers has been forgotten.

One read is left, of the table's closed times. It now serves all chunks that can go without a wait, so none is checked against an older reading than before.

With 0.1 s added to each request, 30 appends took 2.0 to 2.1 s, against 14.6 s for c29f7d28 (14 peers on a busy machine, three runs each). A load of one row took 77 ms at the median of five, against 60, which is within their spread.

## Setting bad rows aside

Taking bad rows out before cutting would move every later row into another chunk, and a load that stopped at a bad row could not be resumed with `--bad-rows`.
So chunks are cut first, and the mark covers what is left of each. A chunk that fails is halved until single rows do, so a good chunk costs nothing more.

Appending to the file of bad rows on resuming would need its length in the mark. Writing it anew needs nothing, as a resumed load reads all of its input
anyway. It replaces the old file only once the mark has matched.

## Producers

A producer's latest sequence must get its first reply at any later time, so expiry by age or by disuse is out. New producers are refused instead.

- **The limit counts bytes,** since names have 1 to 200. Half of 64 MiB holds 90,000 of the longest names, which is ten times Larchmont.
- **A share for each table, and a moving one for each token.** At first there was none for tokens, and one that made up names shut out all
  others' *new* producers. A fixed share fits nobody: Larchmont may have one token for all switches, or 9,000. So a token may hold as much as is
  still free, as a port may in a switch's shared buffer. Alone it gets 120,000 producers of 12 bytes in a table, and it takes 18 such tokens to fill
  one. Administrators are exempt, since they could drop the table. A name is not tied to its token, or replacing a token would make retries unsafe.
- **A finished load does not forget its own producers.** A frozen peer may still hold a copy of one of its appends, and would store it on waking.
- **Forgetting fences older proposals.** The catalog tells a commit's second delivery by its producer's record. Without the record it cannot, so
  a commit that was proposed before the forgetting is neither applied nor refused, and its client sends it again.
