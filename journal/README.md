# The journal

Why things are as they are. Each page takes one problem, with the options, their numbers, and the wrong guesses. **A page tells of the code at the time when it was written:**
older ones speak of nine voters, for instance, where there are now 13. [docs/](../docs) and [ARCHITECTURE.md](../ARCHITECTURE.md) describe the present code, and the latter explains the words.
The testers, checkers and second readers of these pages were language models that had not written the code in question.

## Bugs

- [Every bug, and its state](bugs/README.md)
- [Leads that testers followed](leads.md)
- [What the fixes of version 3 cost](costs-of-version-3.md)
- [What the fixes of version 4 cost](costs-of-version-4.md)
- [Freeing rows in one place](freeing-rows.md)
- [One reading for a file](one-reading-for-a-file.md)
- [Fixed rules for CSV](rules-for-csv.md)
- [What the fixes cost](costs-of-the-fixes.md)
- [What the trash, salvage and the other fixes cost](costs-of-the-trash-and-salvage.md)

## Coding and storing

- [Stored data that opens in every later version](stored-formats.md)
- [Upgrades one peer at a time](rolling-upgrades.md)
- [Migrating older clusters before they serve](migration.md)
- [A stolen peer is no administrator](stolen-peers.md)
- [The code](code.md)
- [The layout](layout.md)
- [The column format](column-format.md)
- [Fragments on disk](storage.md)
- [Writing zeros ahead of the log](writing-ahead.md)
- [A rotten length in the log](rotten-length.md)
- [What deletes rows, and why each is safe](deleting.md)
- [Deleting rows: built, and taken back](deleting-rows-taken-back.md)
- [Whose file is this, and what status may say](ownership.md)
- [Adding a column](added-columns.md)
- [Retention](retention.md)
- [The trash, and clocks that jump](trash.md)
- [An independent check of the trash and of the upgrade](trash-and-upgrade-checked.md)
- [A simulated year](a-year.md)
- [A year of stripes in a voter's memory](volumes.md)

## Appends

- [Reading append bodies](append-bodies.md)
- [The commit path](commit-path.md)
- [Small appends](small-appends.md)
- [One batcher](one-batcher.md)
- [The cost of a small append](cost-of-an-append.md)
- [The small appends of a cell: few homes, and a postman](small-appends-of-a-cell.md)
- [A postman with a narrow link](narrow-postman.md)
- [Telling a retry from other rows](telling-a-retry.md)
- [Requests that may be late](late-requests.md)
- [What cannot be undone names a snapshot](naming-a-snapshot.md)
- [Resuming a load, and the room for producers](resuming-loads.md)
- [Reading files as people save them](saved-files.md)
- [Listeners, and what operators watch](listeners.md)
- [The listeners' spool](spool.md)
- [The flows of real routers](flows-of-real-routers.md)
- [What a listener keeps across a restart](listeners-across-restarts.md)
- [A total counts when its flow ends, and no rate is presumed](flows-counted-once.md)
- [A total of four bytes gets the wraps that its reports prove](totals-that-wrap.md)
- [Counts without a column wait on disk, and go to a companion table](counts-without-a-column.md)

## The catalog

- [The catalog: commits, the latest snapshot, and the feed](catalog.md)
- [Voters that come back](voters.md)
- [The log holds effects](logged-effects.md)
- [Nothing passes over all stripes](stripe-indexes.md)
- [One copy of the state, and what a voter writes](voter-memory.md)
- [Splitting the catalog into records, a log, and the rest](catalog-split.md)
- [Going on after the end of the log is lost](lost-log.md)
- [Keeping the rows that `recover` gives up](salvage.md)
- [Knowing which pieces were committed](receipts.md)
- [One clearance for every deletion, and doubt without a timer](clearance.md)
- [Sorting the pieces that a blackout leaves: built, and taken back](sorting.md)
- [A restore is a command](incarnations.md)
- [A founding is a request](foundings.md)
- [A request without a date destroys nothing](undated-requests.md)
- [The texts that undated requests end are kept in the trash](texts-in-the-trash.md)
- [Restores](restores.md)
- [Two recoveries at once](two-recoveries.md)
- [Taking the arbiters off the leader](shares.md)
- [Elections among slow voters](elections.md)
- [More proposals than the log can carry](catalog-overload.md)
- [Telling the present history from the one that a restore abandoned](present-history.md)
- [Proofs of revocations](proofs-of-revocations.md)
- [Purging beside a search](purging-beside-a-search.md)
- [Making version 5 of a draft of version 4](version-5.md)

## Placement and repair

- [Placement: cells, homes, detours and successors](placement.md)
- [Even shares](even-shares.md)
- [Zones: doing without a whole site](zones.md)
- [Rollouts: batches, and stopping in order](rollouts.md)
- [A thousand restarts, and a zone's loss](a-thousand-restarts.md)
- [Finding the stuttering switch and the costly query](finding-trouble.md)
- [Repair, and who decides it](repair.md)
- [Peers that stay slow](slow-peers.md)

## Privacy

- [Blind families](blind-families.md)
- [A lead that is shown nothing that it is blind to](blind-leads.md)
- [One slot to a disk](one-slot-to-a-disk.md)

## SQL

- [Planning: how much of DataFusion to use](planning.md)
- [Above the aggregate: binding names and unnesting subqueries](relational.md)
- [Scalar expressions](expressions.md)
- [Scalar functions](scalar-functions.md)
- [`numeric` as a type](numeric.md)
- [The SQL of the field](field-sql.md)
- [Look-up tables, joins under the aggregate, and views](lookups.md)
- [Replacing a look-up table](replacing-lookups.md)
- [Joining a full routing table](routing-tables.md)
- [Being one PostgreSQL to analysts' tools](postgres-port.md)
- [Time zones](time-zones.md)
- [COPY FROM, and what tools ask first](copy-from.md)
- [Filling the gaps of a series](gapfill.md)
- [Making analysts' tools work unchanged](analysts-tools.md)
- [The same job through each interface](interfaces.md)
- [The console](console.md)
- [The types of parameters](types-of-parameters.md)

## Answering a query

- [The shape of a query that is not linear](routes.md)
- [What the raw routes cost](scanning.md)
- [Skipping by summaries at a real holder's size, and a third look at the heavy queries](cost-of-a-row.md)
- [Bringing the cost of a row nearer its floor](near-the-floor.md)
- [Small zones by bitmaps, and a fourth look at the cost of a row](bits-and-ranks.md)
- [One machine again, and a task for each core](one-machine.md)
- [Grouping and measuring rows](grouping.md)
- [SQL out of the data path](sql-out-of-the-data-path.md)
- [Top-k, distinct counts and quantiles: exact, in rounds](top-k.md)
- [A top-k across families that bounds first](screening.md)
- [A top-k in one pass over its keys](one-pass.md)
- [Millions of groups under a HAVING, or ordered by a formula](many-keys.md)
- [Aggregates, windows and joins over millions of groups](ranges.md)
- [Why each cache has a complete key](keys-of-caches.md)
- [Storing an answer as a table](summaries.md)
- [Sums that cancel, and sketches](sketches.md)
- [A coded second phase, against rebuilding the measure](second-phase.md)
- [Rollups](rollups.md)
- [Advising a rollup](advising-rollups.md)
- [What a short query costs](short-queries.md)
- [A cheap dashboard in a real cell](cheap-dashboards.md)
- [The ends of a window](ends-of-a-window.md)
- [Directories that are unpacked as they are used](lazy-directories.md)
- [Fewer stripes: a smaller catalog, and no quicker queries](fewer-stripes.md)
- [What a step costs in a large stripe](cost-of-a-step.md)
- [The cliffs of queries that nobody tuned for](cliffs.md)
- [What the scans of a feed still cost](scans-of-a-feed.md)
- [Sealing small appends: three designs, none built](sealing-small-appends.md)
- [A dashboard waits for its relay's core](a-relays-core.md)
- [Few round trips](round-trips.md)
- [The CPU of a dashboard](small-steps.md)
- [What a stripe costs a query](cost-of-a-stripe.md)

## Stragglers

- [Is the coded route worth it?](stragglers.md)
- [Rebuilding a slice](rebuilding.md)
- [Keeping what a stand-in is sent](stash.md)
- [Searching a lost slice](searching-a-lost-slice.md)
- [What a real cell's slowest queries wait for](what-a-slow-query-waits-for.md)
- [Stand-ins fetch ahead](prefetching.md) (since removed)
- [One queue, one estimate, and hedges only at the relay](scheduling.md)
- [One token's heavy queries and another's dashboard](neighbours.md)
- [What made the slowest queries of a real cell slow](tail-of-a-cell.md)
- [A real cell again](a-cell-again.md)
- [A real cell, a third time](a-cell-a-third-time.md)
- [Peers that answer their pings and are late all the same](prompt-but-late.md)
- [Mirrors, which replace the stash](mirrors.md)
- [One hedge, and its brakes](one-hedge.md)
- [Moving work that has not begun](moving-work.md)
- [A second relay, deputies, and what a relay's calls cost](second-relay.md)
- [A real cell with mirrors](a-cell-with-mirrors.md)
- [Where the time goes](where-the-time-goes.md)
- [The heavy class on a real cell](heavy-class-on-a-cell.md)
- [Sharing a scan with its mirrors](sharing-a-scan.md)
- [Version 4 at scale](version-4-at-scale.md), and [the earlier figures](earlier-figures.md)
- [A roll call for broken links](roll-call.md)
- [Branches, for a dashboard's calls](branches.md)
- [One budget of moves, a zone's grace, and storms](budget-of-moves.md)
- [Refills and rollups begin with the newest stripes](newest-first.md)
- [Voters' memory, and votes in turn](votes-in-turn.md)
- [A rollup passes over what it cannot hold](passing-over.md)
- [What breaks first at 50,000 peers](fifty-thousand.md)

## Memory, caps and overload

- [A peer's memory](memory.md)
- [Caps on disk and processor](caps.md)
- [Costly queries](costly-queries.md)
- [Queries past capacity](overload.md)
- [Slow clients](slow-clients.md)
- [A rollup's builder with little memory](rollups-in-little-memory.md)

## Many peers

- [The transport between peers](transport.md)
- [Queries over many cells, and many peers to a core](many-cells.md)
- [The control plane among thousands of peers](fleet-control.md)
- [Staying out of collapse with 36 peers to a core](crowded-machines.md)
- [Patience from the whole cell, and refusing at the root](lag.md)
- [Code that runs once: a fixed address and huge pages](cold-code.md)
- [Counting the running queries at three ushers](ushers.md)
- [What a call costs, and what an idle peer does](cost-of-a-call.md)
- [A smaller binary, and ARM](binary-size.md)
- [Installing outside the checkout](installing.md)

## Testing and measuring

- [Simulating the cluster](simulation.md)
- [Checking the promises from outside](faults.md)
- [Runs of the promise check](promise-checks.md)
- [Version 4 against its promises](version-4-checked.md)
- [A quick CI](quick-ci.md)
- [Noticing a step that holds up the I/O thread](stalls.md)
- [Tests that failed now and then](steady-tests.md)
- [The tests that version 4 deleted, read again](deleted-tests.md)
- [The checks that changed last before version 4, read again](changed-checks.md)
- [The baseline](baseline.md)
- [Old and new versions in turn: versions 3 and 4 on one machine, and 1,260 peers on 12 cores](old-and-new-in-turn.md)
- [How the benchmark makes, sends and checks its rows](benchmark-harness.md)
- [A feed, and cold, starved and distant runs](feed-and-conditions.md)
- [The benchmark on 250 machines](benchmark-fleet.md)
- [Runs of earlier versions](results.md)
- [9,000 peers of an early version](fleet.md)
- [9,000 peers under the full load](nine-thousand.md)
- [Switches that are off by default, and gain no speed](switches.md)
