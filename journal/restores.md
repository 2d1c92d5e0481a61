# Restores

A cluster that goes back to a backup looks like one that had a blackout. It uses its snapshots and ids again, which is the root of bugs
[334](bugs/334-later-voters-after-a-restore.md), [1032](bugs/1032-one-byte-names.md), [1210](bugs/1210-load-across-a-restore.md) and [1211](bugs/1211-restore-reuses-numbers.md).

## What we do

This is what happens with no command. [incarnations](incarnations.md) has the command that came later. Nothing tries to know that there was a restore, so a file system's snapshot is as good as a copy.

- **Clients get numbers, and peers keep places.** After each blackout the first leader commits a `Leap` with its clock. From that entry on, a snapshot's number is its place in the log plus the time in tenths of a millisecond (`records::numbering`).
  The ports convert. A new table's id has the same offset. No request fails for a leap, so a needless one costs nothing.
- **A load names the append that each one follows** ([1210](bugs/1210-load-across-a-restore.md)).
- **Every backup has all of the catalog's files,** so it writes over later ones ([1003](bugs/1003-backup-over-later-files.md)).

Two histories share a number only if their offsets differ by less than their lengths. With sound clocks that takes a log of over 10,000 entries a second, or a `recover` in the abandoned history and a blackout in just the
seconds, decades later, that its numbers stand for ([1592](bugs/1592-numbers-of-an-undone-recovery.md)). If the clock is unset or behind, the offset grows by chance, by up to 2^29.

## What we tried first: a leap of the log

Commits 1963780b and 8a7ec5aa have it.

1. No program that copies files can set their time of change. A peer notes that of one file at each start, and so knows a copy (`store::starts`).
2. Before its first change a leader asks the voters. If five are on copies, it commits a `Leap`, and nothing after it (`catalog::restore`).
3. Each voter that applies this entry makes the same checkpoint of it, at the index that the entry names, and starts Raft from that. One that missed it is sent the checkpoint.

The index is the time in microseconds, so a second restore of one backup lands beyond the first. Ids have only 40 bits, and leap by one for each 8 ms.
The checkpoint keeps the ends of earlier terms, so a voter that comes back with a lost commit still raises the alarm.

## Why it was taken out

Its tests passed. An independent tester then broke it four times.

| what happened | cause | to try |
| --- | --- | --- |
| After a blackout during the leap, 12 of 13 voters deleted their logs. A `chown -R` is enough to start a leap, and then there is no backup | The leap's checkpoint is written before its roster, so a voter took its own log for one that is later than the backup | Save the roster first, and set a log aside instead of deleting it |
| With syncs of 20 ms, a restored cluster held 63 elections in a minute, and took no change | A new leader's first write is refused until a quorum has answered. The leader took that for an unknown outcome, and left Raft | Commit an empty entry first |
| A second restore could land below a `recover` of the first, and a load then skipped rows again | `recovered_at` fell, and only a rise is refused | Refuse any other value |
| psql's `\d` failed for tables that were made after a leap | Their oids passed 32 bits | Keep oids small |

## What we did not do

| | why not |
| --- | --- |
| A command to run after a restore | Clients that retry commit before it is run, and today's scripts would not run it |
| A leap of the log after every blackout | It would notice rolled-back disks too. But each blackout would fail every load, and a thousand would use up the ids |
| Running `recover` by itself | It leaves one voter for some seconds, and holds expiry until an administrator comes |
| Terms that follow the clock, with a snapshot as a function of term and index | It needs no conversion, and would outrank stray logs and rosters. But voters that `recover` gave up could leap past the recovery, and the arbiters would then vouch for them |
