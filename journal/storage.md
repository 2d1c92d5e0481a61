# Fragments on disk

## The problem

Each of 28 peers must sync about 900 pieces a second, of a few hundred bytes each, before their appends can commit. Queries
read the same pieces milliseconds later, by column. And any disk may come back old, empty or rotten, while a wrong symbol
decodes to a plausible wrong answer.

## The design, and what else was considered

**The store records no commits.** The log holds pieces and nothing else. Which of them make which stripe, in which order, is
in the catalog until all 14 members have sealed it. Logging commits too would cost a second write for each append, and give
an old disk a way to disagree with the catalog. As it is, a disk can only lack things.

**One log for all stripes,** because a piece's stripe is not known until it commits, and because one sync then serves every
table and group. Whatever arrives during a sync makes the next batch; only a peer with a beat waits for more. A segment is deleted when nothing
in it is needed. One that is under a quarter live is written again, or a slow table's pieces would pin all of a bulk load.

**An open stripe is joined once, in memory.** Reading its 3,845 small pieces took 19 to 55 ms, far too long for each query.
The lanes are cached under 32 MiB, packed block by block, and extended by the new pieces only. As commits come the peer does that ahead of the
queries, which costs nothing in all, since sealing needs the same lanes.

**One immutable file for each sealed fragment,** read by `pread`. With `mmap`, a truncated file kills the process, and a
page can rot after its check. Every byte is checksummed at every read: a section whole, or the blocks that a scan needs
([scanning.md](scanning.md)).

**Every prefix has a name.** A query planned just before sealing names part of a sealed stripe. Four bytes for each append
let the member check that name, instead of trusting the count.

An embedded key-value store was not tried: it would write each piece several times, and one bad page could lose them all.

## Figures

From `cargo run --release -p shardcount-store --example storage 2`, two runs, on a machine with three to four times as many
busy threads as cores:

| | |
| --- | --- |
| 3,845 small pieces, synced, 16 at a time | 0.26 to 0.65 s |
| sealing 250,000 rows, once joined | 7 to 25 ms |
| finding a fragment by name | 34 to 49 ns |
| reading a narrow sealed column | 4 to 7 µs |
| reading an address column and inflating its heap | 42 to 190 µs |
| decoding a directory, when it is not cached | 0.05 to 0.13 ms; 0.6 to 1.7 ms for 3,845 appends |

Writing segments in advance should spare each sync a change of length. With 28 processes each syncing 600 bytes, on the same
busy machine, the median was 1.16 and 1.52 ms for growing files and 1.42 and 1.45 ms for prewritten ones. It would double the
bytes written for no gain that could be seen, so it was not built. That guess about the bytes was wrong, and it [has been built since](writing-ahead.md).

## How it is tested

A disk in memory keeps only what POSIX promises. Power is cut after every single step of writing, sealing and tidying, with
and without torn tails. Every byte of a small log and of a sealed file is flipped, and is the place of a truncation, under a
running store and a stopped one: the damage is always noticed, and nothing wrong is read.

## Mistakes, and limits

- Sealing first held an open stripe's lock while it compressed all the lanes, so a query could wait for all of them.
- Repaired lanes were first stored as they had travelled, in plain frames, which are a fifth larger.
- Damage to a log record's length hid the records after it, and that lost an acknowledged row: see [rotten-length.md](rotten-length.md).
- One damaged section condemns the whole fragment. Five fragments of a stripe, damaged in different columns, are not pieced
  together, though their files are kept.
- The scrub first read through the kernel's page cache, and missed rot under it: see [bug 6](bugs/06-scrub.md).
- An error of reading was first taken for damage, or for health: see bugs [3](bugs/03-passing-read-errors.md) and [4](bugs/04-dead-disk.md), and [deleting.md](deleting.md).
