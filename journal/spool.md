# The listeners' spool

**The problem.** A listener kept what it could not commit in a queue of 18,000 flows. Of four hours of a mean switch (192,000 flows), 18,078 came through a cut, and none through a restart.
An orderly stop lost more than a kill, since its ports were closed for 22 s while it waited for a cluster that it could not reach.

## When to write

| option | |
| --- | --- |
| Write every record, and append from the disk | One path. But a healthy switch would sync 86,400 times a day for nothing |
| Write when the queue is full, or at a stop | A crash loses 23 minutes of a mean switch |
| **Write what is 1.5 s old and not committed** | Chosen. A chunk lingers 1 s, its commit gets half a second, and so does the disk |

In 20 s of a mean switch on a healthy cluster, no file appeared. In one kill during a cut, the oldest lost record was 1.25 s old. A cluster whose commits take over half a second has each chunk written and deleted.
Chunks are also written as soon as they take a quarter of the queue, or a flood would be dropped beside an empty spool.

## Once each

A file is one append, and is named after its first record. The hard part is to name the first file of a run that cannot ask the catalog. These were weighed by reasoning. The property test has the first and the third as planted bugs.

| option | |
| --- | --- |
| Go on from the last sequence on the disk | A disk from an older copy gives sequences that are used, so new records pass for stored ones |
| Number runs by the clock | A switch that boots while cut off may think that it is 1970 |
| Give a file its sequence when it is first sent | A copy of the disk from before that is stored again |
| Keep one position in the producer's note | The catalog has only the latest, which cannot tell an earlier run from a later one |
| A random producer for each run | Always right. But each costs every voter 160 bytes for good, which is 17 MB a year at one restart a month of 9,000 peers |
| **The listener's usual producer if the catalog has given its sequence in time, and else a random one** | Chosen. Only a run that begins in an outage, or that stores an earlier run's files, leaves a producer behind |

The usual producer's name has the table's id in it. It is not the name that version 3 uses, whose listener would otherwise move past the waiting files after a way back.

## Copies of the disk

At first a file passed for stored if the catalog had reached its sequence. That [lost records](bugs/2289-a-spool-after-a-run-on-an-older-copy.md) when an older copy of the disk ran in between.

**Something must be kept for each crash.** Take a copy while a batch is on its way, and let the peer write that batch and crash. A run on the copy cannot tell that from a crash with no file.
The other disk may return after any number of runs, and must then learn whether its batch was committed. So the options differ only in what a crash costs. They were weighed by reasoning.

| option | |
| --- | --- |
| A random producer for each run | 108,000 a year at one restart a month of 9,000 peers, and a table has room for 150,000 |
| A ring of producers, or a note of the last few runs | Bounded. But an old file could then be neither sent nor deleted |
| A list of runs in the catalog | A few bytes a crash. But it needs version 4, and listeners spool before that is active |
| A generation for each run, which fences the last | A `recover` can leave a fence whose number nobody can read |
| **The note has each run's count of stored records, and a full note is followed by another producer** | Chosen. Version 3 has notes already. One takes 23 runs of up to 126 records, 6 of a month of a mean switch, and 5 of half a year of the busiest |

- **Counts are of records,** not of files, since a copy may have only the start of a file.
- **A sequence names the first record that the note lacks.** All who have read one note therefore send one sequence, and the catalog takes one of them. That shuts out a dead run's last attempt, with no fence.
  A claim has no rows, so it has a random digest. Otherwise two claims would pass for an append and its retry.
- **Only one process appends under each number.** One that finds another's records ends that run, and claims a *sequel*, which is a producer named after the run. At first all could go on with an open run,
  which took no producer. But the note then could not say whose attempt was committed, which [a companion's counts](bugs/2400-counts-kept-on-two-copies-of-a-disk.md) need.
- **A count never passes records that the disk lacks.** A sequel's note says where it began, and [a gap](bugs/2580-a-copy-that-lacks-a-spool-file.md) starts another.
- **An orderly stop costs nothing.** It saves where it ended, and the next run goes on with its count. That run uses up one name first, so a second copy of the disk finds another count.
- **A dropped table's notes are kept** with its producers' sequences, once the floor is 4. Until then a file that is put back goes to the next table of the name, as it did before.
- **The series changes whenever snapshots leap,** since a catalog that has gone back would give a run's number again.

This replaced the renaming of files whose sequences another process had taken, and the disk's key in the producer's name.

## The key

A peer that restarts while cut off must seal without the cluster, to a key that its files do not give. The escrow that existed needs another peer for each key.

| option | |
| --- | --- |
| A chain of hashes, whose root is in escrow and whose next link is on the disk | No new library. But an old copy of the disk, or a worn-out block of flash, gives all later keys |
| Seal each family to the peers that may see it | The writer must see whole records anyway, to code them |
| **A public key on the disk, with its private half in escrow** | Chosen. `ring` cannot load an X25519 key, so `ed25519-compact` does it, which has no dependencies |

A peer that has never reached another with its present disk has no key. It does not write, since no later run could read that.

## Size and pace

Random flows with uneven keys took 36 bytes each in a flood, and 53 at 13 a second, where each chunk's label and nonce count. So four hours of a mean switch take 10 MB, and of the busiest (1,300 a second) about 670 MB, of which the default holds three hours.

Each listener appends one batch of about 12,000 flows, and then rests for a second, or twice as long as that append took. It needs no word from other peers. A rest ends once half a batch has arrived, so a busy switch still catches up.
In a region of 1,000 peers that is 1,000 commits a second, as many as those peers make when healthy.

Three of 20 peers caught up on 192,000 flows each in 16.5 s, all on four cores of a busy machine, beside a client that queried and appended. It was one run, and none was made without the pace, so this does not show what the pace gains.

| ms: median, p90, p99 | a query | a fresh append |
| --- | --- | --- |
| before | 37, 70, 110 | 47, 71, 106 |
| meanwhile | 25, 63, 141 | 27, 88, 173 |
| after | 18, 25, 36 | 19, 27, 45 |

## What stands

- New records wait behind their own run's backlog. That keeps one producer, and makes "all before this time is stored" true. The busiest switch needs about half an hour after four.
- Counts for a companion were at first written after their rows were committed, so that a replayed file could not give them twice. That [lost some](bugs/2285-counts-between-a-commit-and-a-crash.md).
- A stop with records in the spool still exits with status 1, because scripts that erase a disk go by that.

**A wrong guess.** A write took all of a batch's waiting chunks or none. With `"spool_mib": 1` a flood never fitted, and the spool stayed empty. It now writes as many as fit.
