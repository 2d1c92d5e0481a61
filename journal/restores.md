# Restores

A cluster that goes back to a backup looks like one that had a blackout. It uses its snapshots and ids again, which is the root of bugs
[334](bugs/334-later-voters-after-a-restore.md), [1032](bugs/1032-one-byte-names.md), [1210](bugs/1210-load-across-a-restore.md) and [1211](bugs/1211-restore-reuses-numbers.md).

## What we tried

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

Nobody has tried whether a trial restore at other addresses, with its huge term, takes over the real cluster.

## What we did not do

| | why not |
| --- | --- |
| A command to run after a restore | Clients that retry commit before it is run, and today's scripts would not run it |
| A leap after every blackout | It would notice rolled-back disks too. But each blackout would fail every load, and a thousand would use up the ids |
| Running `recover` by itself | It leaves one voter for some seconds, and holds expiry until an administrator comes |
| Adding an offset to snapshots at the ports | Some twenty places would have to convert, and stray disks would still have the cluster's numbers |
