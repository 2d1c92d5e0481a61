# Keeping the rows that `recover` gives up

`recover` goes on from an older log. Members then deleted every stripe and piece that the recovered catalog did not list, within seconds, though all 14 fragments of those
acknowledged appends were there. The rows now go to the [trash](trash.md). The options below were reasoned about, and only the chosen ones were built.

## What is left of a lost end

| | what knew it before |
| --- | --- |
| a stripe's symbols, zones and digests | the members' sealed files |
| a sealed stripe's table | only the catalog |
| which pieces were committed, and in which stripe | only the catalog, and the memory of members that have not restarted |
| a lost table's columns, an added column, the text of a label | only the catalog and the views |

A recovery follows a blackout as a rule, so nothing may rest on memory.

## Where to learn the rows

| | |
| --- | --- |
| the peers' views | Exact, but gone after a blackout |
| each peer writes its feed to disk | Exact, and the simplest to read back. But a commit is acknowledged before any feed has it, so the last acknowledged appends would be missed. Syncing the feed would also add a sync at every peer of the cell |
| keep the files, and search only when an administrator asks | Nothing would be repaired meanwhile |
| **search the members' disks** | chosen. An acknowledgement means 14 synced pieces, so the search misses none. Its price: a piece in no sealed stripe may never have been committed, and is restored all the same |

That price is paid only in a new table, and since version 4 in one of its own ([receipts.md](receipts.md)). The finds become ordinary closed stripes of a table in the trash, so sealing, repair, moves, status and purging needed no change.
The salvage stays open for the trash's period, and the search is repeated when peers come back.

## No append twice

Taking every piece that ten peers have would restore many rows twice:

| source | remedy |
| --- | --- |
| A hedged append has pieces in two groups. While the catalog is down, each retry of each producer leaves 14 more, and nothing dooms them | A piece has a *batch id*, which a producer's retries share. One piece of each batch is taken |
| A retry may go to a peer of another cell | The cells' searchers compare their batch ids. One that cannot reach another leaves its loose pieces until that cell answers, or is being removed |
| A sealed stripe's pieces stay in the log until their segment is freed, and a restart stages them again | A member lists a stripe's appends in `spent/` before its pieces die, and deletes the list after the segments |
| The same goes for pieces that were doomed long ago | The catalog keeps the groups' floors as of the cut |

The list could have been a section of the sealed file, which would save two syncs for each seal. But 8 bytes for each append would stay for good: by estimate 2% of a fragment with appends of 200 rows, and far more with small ones.
Comparing contents does not work, since two appends may have the same rows.

## No wrong value

A string is stored as the number of a label, and after a recovery the lost numbers go to other strings. The same holds for added columns.

Each piece now carries an *edition*: the number of columns and labels that it was encoded with, and a digest of them. A definition decodes a piece only if it begins with just those.
Comparing snapshots instead fails twice: a restarted peer cannot tell until when its copy was current, and a cluster that was put back to backups uses snapshots again. A digest needs no notion of history.

Members keep the definitions in `definitions/`. At first they wrote them in the background, which left a moment in which a blackout made an acknowledged append undecodable.
A member now writes the definition while it syncs the piece, and waits for it for 50 ms to a second. That happens only when a table's labels or columns have changed.
Waiting without a limit would let a member that cannot get a view stop appends, which it never could before.

## Tails

A stripe that was open at the cut may have been sealed with lost appends after the kept ones. Its tail cannot be cut off: a sealed file has the other slots' digests only for the whole stripe, so
a lost fragment of the tail could not be checked after a repair (invariant 3). Members therefore copy the whole fragment under a new id, and set the kept zones' snapshots to 0, which no query sees.
No digest covers those snapshots. A member that had not sealed the tail builds the same copy from its kept fragment and its pieces. The cost is one more stripe for each that was open, and two lines in the query's choice of zones.

## The hold, the floors and the cuts

A recovery holds all expiry until `RESUME EXPIRY` ([bug 400](bugs/400-retention-after-recover.md)), so the peers' notes of the periods are gone.
The floors must still be noted ([426](bugs/426-expired-in-the-lost-end.md)): the trash makes a purge in the lost end rarer, but one step of each floor still falls due every day or hour.
The same note has the cuts ([461](bugs/461-second-recover-from-the-lost-end.md)). Putting the cut into the arbiters' claim was the first idea. But the kept entry is known only after the claim, and a recovery that
fails after its claim must not bind the next, which may find a better log.

## The uncertain entries

[lost-log.md](lost-log.md) dropped every entry that was not known to be committed, since a later leader may have committed another in its place. That takes 9 of 13 logs, so it cannot have happened if five sound logs are left.
The entries that may have had a quorum are then kept ([198](bugs/198-recover-drops-the-last-append.md)). With four logs or fewer they are dropped as before, and their rows go to the trash.

## What the tests found

- The simulation restores the given-up rows at the end of a run, after four more peers have been destroyed, and checks them against what was sent (`salvaged`).
  With a recovery forced in every run, one of the first 26 seeds left a stripe unreadable. Two pieces that lacked different members had been joined into one stripe, so only seven members had both.
  Only pieces with the same holders share a stripe now.
- One of the first six seeds with two cells restored a kept append: its producer had first tried a peer of the other cell. I had taken batches for a cell's own affair.
- With `--trash`, four seeds of ten were left with unreadable stripes. In the one that was traced, a dropped table had been purged in the lost end, and came back into the trash without its fragments. A member now notes which tables are left before it deletes.
- In one test `PURGE TRASH` just after a recovery left fragments behind. A purge spares what entered the trash after it was asked for, and the search may have reported in between. Given-up rows now count as in the trash since the recovery.

## A second look

A tester who wrote none of this read it, and then tried it on real processes. Four guesses from the reading were right:
[640](bugs/640-a-tail-restored-twice.md), [641](bugs/641-given-up-rows-of-an-old-stripe.md), [642](bugs/642-given-up-rows-on-newcomers.md) and [643](bugs/643-given-up-rows-under-a-former-name.md). These held:

- Nine kinds of query on a restored tail, by every route, gave the answers of a table with the same rows. A look-up table's tail came back whole.
- A second recovery took nothing twice, whether it kept the `UNDROP` of the first one's rows or gave it up.
- 9,000 loose pieces, which take two commands, all came back.
- The definitions of purged tables left the disks after three minutes.

The median of 60 appends of 1,000 rows, on 14 peers of a busy machine, with the two versions taking turns:

| | f03f0682 | with definitions |
| --- | ---: | ---: |
| no new label | 10.9 ms | 10.1 ms |
| a new label in each | 15.3 ms | 21.2 ms |
| one member cannot write `definitions/` | 15.1 ms | 63.9 ms |

That member made every append wait its 50 ms. It now waits no more once a write has failed: 12.6 ms, against 11.9 ms for f03f0682.

Of the tests of the peers' notes of periods, one had no successor: that a failed write is tried again. The note of floors has that test now.

## What is left

- Pieces and fragments of store version 2 have no edition, and some cannot be given one ([bug 1016](bugs/1016-given-up-rows-without-a-definition.md)).
- Only listed peers are searched. A peer that joined in the lost end must be restarted, and the rows of a cell that was founded in the lost end were not tested.
- A producer that is forgotten, and then sends the same rows under the same sequence, has one batch id for both appends. If the second is given up unsealed while the first one's pieces are in the log, it is taken for a retry.
- A table that was in use at the cut, and was dropped and purged in the lost end, still comes back unreadable. The note could tell, but a wrong note would then delete a table in use.
- If the original table is purged before the members have copied its tails, the copies stay unreadable.
- If no member could write its list in `spent/`, some rows may be restored twice.
- A second recovery that gives up the first one's salvage may take a tail twice, if every member that had sealed it is off. That was only reasoned.
- A retry of a kept append leaves pieces for about a minute. They are restored if the first attempt is of version 2 (seen), or its list in `spent/` is gone (reasoned).
- The lists in `spent/` stay as long as the log's head does. With little traffic that is until it has 8 MiB, and each member reads them all every 90 s.
- The cost of the added bytes, and of the syncs of a seal, was not measured.
