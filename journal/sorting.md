# Sorting the pieces that a blackout leaves

**This was built, and taken back.** Commit caaf0ec0 has the code and its tests. [The last section](#why-it-was-taken-back) says why. Bug 1020 was then ended by the first option below: see [receipts.md](receipts.md).

An append was acknowledged before any [receipt](receipts.md) of it was synced. If the power failed in between and its voters forgot the commit, the disks were as if it had never committed.
The voters then [vouched](clearance.md) in good faith, and members dropped its pieces ([bug 1020](bugs/1020-commits-that-five-voters-forgot.md)).

## The options

| option | |
| --- | --- |
| Five members sync a receipt before each acknowledgement | A round trip and five syncs for every append |
| Leave such pieces in the members' logs until a purge | Nothing repairs or moves a loose piece, so drains either wait for a purge or lose it. It also needs a count in status, and a command that asks for a search |
| Open a salvage after each blackout | It raises every group's floor, shows in status, and at its end frees the gaps that guard forgotten stripes |
| **One command that lists the whole appends in the trash** | Chosen. They become ordinary stripes, which are repaired, drained, restored and purged like any other |

## How it works

A member keeps each suspect piece until its cell has *sorted* it (`recovery::Sorting`). Once the voters have vouched, it asks the cell's searcher, who surveys the cell with the salvage's rules.
A piece is left out if a stripe, a receipt or a writer's list accounts for it or for its retry, if its rows are purged, or if fewer than ten peers can have it.
It waits if silent members may make ten. The rest go into `Command::SetApart`. With no such piece, nobody asks.
A member that is being drained asks without the vouching, or its drain would wait for ever beside a dead voter ([bug 1765](bugs/1765-drain-beside-a-dead-voter.md)).

A stripe must never name a piece that its holder then drops. So a member offers only the pieces that it still keeps, and ignores an outcome that is older than its last offer.
And every survey ends in a command, even an empty one, after which the catalog refuses all earlier surveys.

Two kinds of forgotten piece look accounted for, so each now has a synced receipt that raises the alarm:

- **Those of a forgotten table** look like those of a purged one. A member syncs a receipt of its view beside the table's first definition, which five write before they acknowledge.
- **Sealed ones** are listed as spent. A member syncs its receipts before it seals.

An append's path gains nothing but that one sync for each table, beside another.

## A wrong guess

The first draft sorted the pieces that were born before the blackout's leap. But only the clients' numbers leap. The log's places are used again, so a forgotten piece may seem younger.
Sorting every suspect piece would have surveyed a cell at each restart of one peer. So each peer notes the last leap for which it is done, in `recovery/sorted`.
A piece that seems younger is sorted once the log has passed its birth, since its commit is ruled out only then.

## The price

A blackout under load leaves an entry for each table until an administrator purges it, and most of its rows are also in the table, from retries.
An append that was cut short on its way may have only ten pieces. It is taken, since an acknowledged one looks the same after four bad disks. If another disk is lost before its repair, it counts as unreadable until that purge.

## Why it was taken back

That last price is paid within the faults that are promised to need no operator. Of 448 simulated runs, two left a stripe unreadable for good.

- Seed 133: status showed nothing degraded, the sorting then listed a stripe with too few pieces, and four peers were destroyed 44 ms later.
- Seed 29 with `--large`: repair found only nine pieces of a stripe, and tried for ever. Two disks had been emptied shortly before. That it was an uncertain stripe is inferred.

The loss that the sorting prevents takes nine bad disks and a power cut. So it made a likely fault worse to mend a very unlikely one.

| left to try | |
| --- | --- |
| List an uncertain stripe only once 14 members hold it, as a move does | Members keep their pieces until then, and drop them if under ten are left. It needs a state for a stripe that is being made |
| Have the catalog forget an uncertain stripe that has under ten pieces for good | Small, but "for good" needs every holder's word, and status must count the stripe as degraded from before the sorting |
| Take only appends that all 14 members have | Whole from the start. It misses an append that has also lost a piece |
