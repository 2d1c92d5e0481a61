# A year of stripes in a voter's memory

## The problem

A fleet of 9,000 peers makes about 70,000 stripes a day, which is 26 million in a year. Each cost every voter 279 bytes and more with its indexes, so a year took over 7 GB against a limit of 256 MiB.
Every peer's view had its cell's 400,000, which is 100 MiB against a target of 10. The builds of five rollups listed each stripe's id again, at 8 bytes.

## What each peer must know of an old stripe

The first plan kept each stripe's details as a *card* on its 14 members, and only a digest of the cards in the catalog. Before building that, every use of a stripe's record was listed.

| who | needs exactly | can do with a bound, or a guess |
| --- | --- | --- |
| a member that keeps or deletes | that the id is live, its group, its count of moves | |
| a member that is asked for raw values | who has held which slot (`past`) | |
| a relay | its group | its times, its weight, its first and last snapshots |
| the detector | its group and past; the last minute of its times, to expire it on time | its rows and weight |
| a builder | whether a build has it | its times and rows |

The exact part is nearly the same for all stripes of a home, and the rest differs little from one stripe to the next. Only the name, a digest of the appends, cannot be compressed, and it does no work
once all 14 have sealed the stripe, unless `recover` has cut it. So the record can stay in the catalog, if it is packed.

## The options

| | a voter's memory for a year | what it costs |
| --- | --- | --- |
| cards on the members (argued) | some 15 MiB | A new kind of file that must be written, handed over, mended and scrubbed. A relay fetches cards before it plans, and may fail to. Repair needs a card before it can begin. A lost end of the log may have deleted cards that a kept digest covers |
| a volume that moves as one stripe (argued) | some 30 MiB | A second protocol for repair. Times are known only for the whole volume, some days of a home, so a query of an old hour opens a hundred times the stripes, and expiry frees them days late |
| **the same records, packed** (built) | 175 MiB | It grows with the stripes, and a real voter reaches its limit at about a year |

The third has no new file, message or failure. Every question is still answered from the view, at once, and any command can unfold a stripe without asking anyone. So moves, repair, expiry, the trash and salvage run the code that they ran before.
Cards remain the way to several years.

## The design

`records::volumes` has what is kept of each field.

- A **pile** is what some stripes of a table share: group, past, count of moves, and two flags. It has their totals, so it is a cohort for loads, lineage and status.
- A **volume** has 1,024 stripes of one table in order of id, whatever their groups. A row is five differences from the row before in exponential Golomb codes (id, last minute, length, weight, rows), its pile, and a byte of its digest.
  Volumes by home were dropped: one would span two months, so a window could skip none, and a move would split it.
- **A cell counts its own stripe ids** from its first fold on. With one counter for 64 cells the gaps take about 8.5 bits a stripe, and with this about 2 (computed). Logs of catalog 22 have no fold, so they replay to the same ids.
- **Builds list runs of ids.** A run is all of a table's stripes between two ids, so a build of any size has a few. What waits for a rollup is the gaps between the runs, which replaced an index of waiting stripes that would have had all 26 million for a new rollup.
- **Times keep their last minute exactly.** Whole hours would save about 4 bits, but a busy cell folds stripes that are a minute old, and a query of five minutes would then open an hour's. The length is rounded up by at most a quarter.
- A volume has up to three spans of time. With one, a sender with a wrong clock would make every query decode every volume.
- The detector keeps a cell's newest 256 stripes loose. No clock is involved.

`View::stripe` answers for a folded stripe as for any other, so there is no state in which it could be taken for gone.

### Short names

A folded stripe is named by its id and one byte of its digest, which a member matches only against a whole sealed file. That is sound if all sealed files with one id have the same appends. They do, since a stripe is sealed only once it is closed, with these exceptions:

| | |
| --- | --- |
| it was open when `recover` cut the log, and some members sealed it with the lost appends | `keeps_name`: it is never folded. That is a few for each cell and recovery |
| it was salvaged | the same |
| it began before a `recover` under catalog 22, which marked nothing | it is never folded |
| a second `recover` takes a log from the lost end, and no peer that answers has noted the first cut; or all voters are restored unannounced | only the byte notices, 255 times in 256 for each stripe. The full name always did |

The byte is a quarter of a row, and serves only that last line. It was kept because its absence would turn a missing fragment into a wrong answer.

## Measured

`cargo run --release --workspace --example year` fills the state machine with 9,024 peers in 64 cells, 40 homes each, two tables, five rollups of 100 builds a cell, and 26 million stripes.
Three quarters have a row that is up to a day late. Each home loses a member every 90 days, each cell has a detour every day, and 3% have been shifted. Those rates are guesses.
It has no open appends, producers or loose stripes. One run, on a machine with a load of 300, so the times are high.

| | before (projected from 16 million) | folded |
| --- | ---: | ---: |
| a voter's state, as private memory | 6,900 MiB | **175 MiB**, or 6.95 bytes a stripe; 158 by its own count |
| a checkpoint | 2,700 MiB | 121.5 MiB, decoded in 0.14 s |
| an ordinary peer's view, and on the wire | 100 and 32 MiB | **4.1** and 2.2 MiB |
| finding a stripe by its id | | 1.7 µs |
| listing a week of a table, and a year | | 1.1 ms for 5,520; 64 ms for 337,387 |
| finding that none has expired, or waits for a rollup | | 2.1 and 1.3 µs |
| a cell's loads, over 1,605 cohorts | | 0.33 ms |
| starting to move a folded stripe, which writes its volume anew | | 0.28 ms |
| purging the large table in all cells | | 37 ms |

**The guess was 4 bytes a stripe, and it is 7.** The rows are about 4.4 (computed from the checkpoint). The guess left out the piles, of which this churn makes 1,500 in a cell, or some 38 MiB in all, and 32,000 builds, or some 10 (both computed).
**So the target for a voter was just missed.** A real one with this state had 250 MiB, and 267 after a blackout. Smaller piles, which the table above does not have, then made that 233 and 255 ([voter-memory.md](voter-memory.md)). The view's is met. Cards would have met both: the choice against them rested on the guess.

## The model, and what it found

`state/tests/volumes.rs` gives the same random commands to two real state machines, of which one folds: appends, moves, successors, `HasHeld`, expiry, deletion, drops, `UNDROP`, purges, builds, salvage, `recover` from an earlier state,
and a second `recover` that cuts back a checkpoint from the lost end. After each step they must agree on every outcome, on each stripe's place and past, and on what may be deleted or salvaged. A short name must belong to an id that has been closed
with one name in all histories, and each run must list just the stripes that were rolled up. It is random, and not exhaustive.

- **It found one bug, in its 22nd case.** Cutting back a checkpoint drops the stripes that began after the cut. A folded stripe has only its volume's first snapshot, so peers note the first lost id of each cut, and the first version used that for the stripes that it unfolded.
  But a stripe that a move had unfolded earlier has that early snapshot too. It was kept, though its members had given it up, and every query of its times would have failed.
- Reading found another. A former member that has only pieces cannot match a short name, and would have deleted them without asking whether the slot's member holds the fragment.

**The model was wrong twice,** and its first run of 96 cases passed by luck, so it was merged failing three runs in four.

- It demanded the same verdict on salvage from both catalogs. But a folded stripe that was open at a cut does not say whether it grew afterwards, so it is searched for appends beyond all that it has, which finds nothing. The model now allows just that.
- In about one case of 2,000 it took a stripe for a build's though that had expired and been salvaged into another table. Cutting back a checkpoint that has a salvaged stripe opens all later ids to salvage, as it did before.

Seven bugs of folding are planted in `tests/plant.py`. The simulation catches each, by a seed that passes without the bug: `folded-taken-for-gone` and `folded-expires-early` by seed 0, `run-too-long` by 2,
`ids-used-again`, `own-ids-not-salvaged` and `cut-stripe-folded` by 18, and `folded-not-repaired` by 52. The model was run against the six that are in `records`. It caught `folded-not-repaired`, `ids-used-again`, `run-too-long`
and `folded-expires-early` in its first two cases. For `cut-stripe-folded` the result was masked by the first mistake above. It cannot catch `own-ids-not-salvaged`, which misleads both catalogs alike.

## With real peers

Four seeds in six of the simulation fold each stripe at once, into volumes of three. One keeps four loose, and one all. 60 new seeds kept every promise: 24 plain, and 12 each of `--alter`, `--trash` and `--large`. Six of them gave up rows in a `recover`.
`tests/volumes` reads, rebuilds, drains, drops, expires and recovers folded stripes, and a golden test folds those of f03f0682. 109 older black-box tests of repair, retention, rollups, the trash and `recover` passed once with `--loose-stripes 0`.

## What it costs elsewhere

- A stripe's start may be up to a quarter of its length early, so a narrow old window opens up to a quarter more stripes. A lost range may be that much wider, and a query beside it may fail.
- A query at an old snapshot is sent the whole volume that the snapshot falls in, and a rollup that was built from folded stripes serves from their volume's last snapshot on.
- The trash counts the rows of a dropped table exactly, unless some have expired. It counts folded expired rows to within 3%.
- A second delivery of a commit that was overtaken, and is older than a folded stripe, is answered as unknown. It was already if its own stripe was sealed.
- If no peer of a cell has noted the first cut, a second `recover` from the lost end keeps the lost stripes of the one volume that the cut falls in, as it keeps the lost appends of a sealed stripe.

## Left

- A pile is about 240 bytes, and each detour or move that gives stripes a past of their own makes one. Ten detours a day in each cell, for a year, would cost a voter some 80 MiB more (computed), and break the limit. Piles could forget peers that have been removed.
- A relay still makes a record for each stripe in a query's window, at 0.2 µs, even if a rollup answers for all of them.
- No query has been timed over folded against loose stripes.
