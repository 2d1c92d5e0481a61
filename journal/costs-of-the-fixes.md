# What the fixes cost

A fix was kept whatever it cost. This table gathers the costs from [the bugs' files](bugs/README.md), and leaves out those that nobody would notice.

Under *formats*, "wire" means the messages between peers, whose version went from 23 to 29, and "catalog" the catalog's files, which went from 16 to 22. So peers from before the
fixes cannot talk to later ones, and **a cluster's older catalog is not read.** Old fragments stay readable.

| bugs | the fix | availability and waits | new limits | formats |
| --- | --- | --- | --- | --- |
| [1](bugs/01-bad-disks-and-silent-voters.md) | 13 voters, and 9 for a commit | Past four losses commits stop sooner: with a tenth of all peers out the chance is 0.6%, not 0.1%, and with three tenths 35%, not 10%. After an even split a side can commit one time in four, not always. Five damaged logs need `recover`. A lone small append waits about 7 ms, not 5.5 | One voter to a machine takes 13 machines | wire, catalog |
| [2](bugs/02-peer-follows-its-old-cell.md), [16](bugs/16-newcomer-deletes-kept-rows.md) | A peer follows the cell that it is listed in | A removed peer that returns with fragments goes to its old cell | | wire, catalog |
| [3](bugs/03-passing-read-errors.md), [4](bugs/04-dead-disk.md), [63](bugs/63-unreadable-file.md) | Errors of reading delete nothing, and a dead disk counts as dead | A peer with several slots takes no pieces while a segment that it must erase cannot be read. A voter with a damaged inode cannot vote until its file system is checked | | catalog; a fragment may be named `ID.spare` |
| [5](bugs/05-wrong-clocks-and-an-outage.md) | Machines that are down count in a cell's time | Nothing expires while half of a cell's machines are away | | |
| [6](bugs/06-scrub.md) | The scrub reads the device | Every byte is read from the device once in each period | | |
| [7](bugs/07-pieces-behind-a-gap.md) | A member takes no piece behind a gap | A peer that has started takes no piece until it has reached the catalog. Appends under way in its groups make one more attempt. Each sync of the log takes one more `open`, and a listing of its segments | | |
| [8](bugs/08-rows-behind-an-old-horizon.md) | Rows behind an old horizon are refused | | One such row refuses its whole append | wire, catalog |
| [9](bugs/09-shared-producer-names.md), [10](bugs/10-producer-names-not-utf8.md) | A producer belongs to its token | While a token is replaced, its senders are refused until the old one is revoked | No load is resumed under a second valid token. No producer's name has U+FFFD, or is a listener's | wire, catalog |
| [11](bugs/11-ddl-sent-twice.md), [39](bugs/39-statement-overflows-the-stack.md) | The client sends DDL once, and a query that ends peers to two at most | DDL takes one more round trip, and fails if its peer dies just then. A query fails if two peers die under it | | |
| [285](bugs/285-late-change-undoes-a-later-one.md) | A late change undoes no later one | Of two different changes of one thing at the same moment, one may get `overloaded`. So may one without a ticket, for half a second after a pause of its peer. DDL from the commands takes one more commit, and so does a drop that finds nothing | `forget-producers` spares a producer that commits meanwhile | wire, catalog |
| [13](bugs/13-deleted-despite-a-rollback.md) | No deletion where a rollback could follow | | Over PostgreSQL, `DROP` and a retention are refused in a transaction, and before another statement of a message | |
| [14](bugs/14-load-claims-too-much.md), [26](bugs/26-guessed-type-merges.md) | `load` checks its input and its table | One read of the catalog for each append | A column with both `1` and `1.0` is guessed to be text | An earlier version's load cannot be resumed |
| [15](bugs/15-peer-runs-twice.md) | A peer that runs twice ends | Two such processes that are both restarted end each other in turn | | |
| [18](bugs/18-dir-overwritten.md), [76](bugs/76-founding-with-host.md), [77](bugs/77-restored-plan.md) | `host` and `invite` remember what they gave out | A restarted founder admits no machine until it reaches the catalog, and needs a valid administrator's token | | catalog, the founder's reply, two more files in `config/` |
| [21](bugs/21-names-at-old-snapshots.md) | Names are bound at their snapshot | A query that races with DDL reads the snapshot twice | Every peer keeps up to 2 MiB of former views. The snapshots of older ones get `unknown_table`. A view that is made after `recover` is not read at snapshots before it | wire, catalog |
| [230](bugs/230-system-tables-at-old-snapshots.md) | The system tables list what their snapshot had | | Every peer keeps up to 1 MiB of dropped tables and their views. A list at a snapshot from before what has been forgotten gets `unknown_table` | wire, catalog |
| [22](bugs/22-paused-voters-after-recover.md) | A panel of arbiters decides between the voters and a recovery | `recover` needs nine peers at least. Every request needs over half of the peers that are counted as up. After a blackout both take up to five more than half: to recover 14 peers, 11. When an arbiter comes, goes or restarts, there are two commits and every arbiter syncs twice. `drain` waits about half a second for that | | wire, catalog |
| [205](bugs/205-clocks-stopped-in-a-pause.md) | The arbiters confirm each read and each commit, in place of a lease | A read takes a round of calls to up to 127 arbiters, beside its 13 to the voters, and one more hop at a peer that is no voter. A commit takes two rounds, and waits for the first before it is written. Requests at one voter share rounds. If half of the peers are slow or pause, so does every request. `recover` no longer waits 5 s | | wire |
| [150](bugs/150-voters-on-both-sides-of-a-cut.md) | An answer takes nine voters, not seven. Voters that start afresh elsewhere may still run where they were | No query is answered with 5 or 6 voters out, nor for some 13 s after a voter restarts while four are out. Unreadable ranges are then named half a second later. Queries and acknowledgements wait for the ninth voter, and more reads take a second round trip. A peer whose links reach only 7 or 8 reads through one, a quarter of a second later. If the silent and those that start afresh are seven, the catalog needs `recover`. After an exactly even split, neither side serves | | wire; the alert `CatalogReadOnly` is now `CatalogShortOfQuorum` |
| [151](bugs/151-robust-with-a-dead-arbiter.md) | `robust` counts the arbiters too | In a small cluster all stripes count as degraded for some 4 s after any death, and for as long as only 13 peers are up. Each status takes a call to every arbiter | | wire |
| [23](bugs/23-column-numbers-reused.md), [60](bugs/60-no-repair-after-lost-column.md) | `ADD COLUMN` closes open stripes | One short stripe in each group that was writing | | catalog |
| [25](bugs/25-values-stored-changed.md) | Parquet and Arrow are read strictly | | A big-endian Arrow stream is refused | |
| [27](bugs/27-listeners-wrong-and-uncounted.md) | Listeners make nothing up | | Flows are dropped, and counted, until their sampler's rate has come | |
| [28](bugs/28-timestamptz-columns.md), [31](bugs/31-range-frames.md), [32](bugs/32-ignored-clauses.md), [33](bugs/33-rarer-wrong-sql.md), [52](bugs/52-statements-that-panic.md), [98](bugs/98-words-taken-for-something-else.md), [107](bugs/107-window-in-itself.md) | SQL that was answered wrongly is answered rightly or refused | | No `TIMESTAMPTZ` column, no `IGNORE NULLS`, and [some rarer forms](../docs/sql.md#what-is-refused) | |
| [34](bugs/34-postgres-values.md), [35](bugs/35-repeatable-read.md) | The PostgreSQL port keeps to PostgreSQL's rules | | An answer with a NUL in a string fails there. A transaction has one `now()` | |
| [37](bugs/37-ranges-of-other-aggregates.md), [67](bugs/67-half-cut-relay.md) | A lost range is checked, and named in full | A query that fails takes more round trips, or up to 2 s if members are frozen | | wire |
| [38](bugs/38-remembered-lookups.md) | A remembered look-up table needs ten fragments | One round trip for each look-up table of a query | | |
| [41](bugs/41-full-disks-stop-the-catalog.md), [61](bugs/61-repair-at-the-cap.md), [80](bugs/80-full-disk-reports.md) | A full disk keeps room for the catalog and for repair | A disk takes up to 8 MiB fewer rows. A voter holds 1.5 times its checkpoint in reserve, if that is over 512 KiB | | wire |
| [42](bugs/42-rows-in-many-hours.md) | Rollups' builds are bounded | | An append has rows in at most 250,000 hours. A rollup is abandoned if one stripe needs over 400,000 lines | |
| [43](bugs/43-labels-fill-every-peer.md) | Labels are bounded | Past the limit, strings take more disk and are scanned more slowly | 16 MiB of labels, or about 90,000; 16 MiB of rollups' definitions | |
| [44](bugs/44-sealing-wide-tables.md) | Wide tables have smaller stripes | | Over 41 columns, stripes close sooner: at 20,000 rows with 512 | |
| [45](bugs/45-very-long-strings.md), [49](bugs/49-small-arrow-bodies.md) | Strings and bodies are weighed | A body that grows much when decoded may get `overloaded` beside others of its kind | A string has at most 4,000,000 bytes, a slice 11 MB of an append's strings, and an append 16,777,216 rows | |
| [46](bugs/46-many-aggregates-fill-members.md), [47](bugs/47-short-statements-fill-their-root.md), [48](bugs/48-work-after-the-timeout.md) | Statements and plans are weighed | Large statements that come together may get `overloaded` | 1,664 items in a list, about 140,000 values under `IN`, about a million rows in some windows, and [more](../docs/sql.md#what-is-refused) | |
| [51](bugs/51-large-sorts-refuse-each-other.md) | Large sorts take turns | One may wait 15 s, and still be refused | | |
| [53](bugs/53-revoked-peer-gets-in.md), [54](bugs/54-revoked-token-lingers.md) | Revocations hold | While the catalog is down, statements cannot be listed or killed, and cursors not fetched | `revoke` of an id that is not listed needs `--unlisted` | |
| [53](bugs/53-revoked-peer-gets-in.md) | A peer asks witnesses who is revoked | Five small calls by each peer every 10 s, and up to five more handshakes at its start. After a cut of over 30 s it is back about a second later | A peer must reach five others to deal with any | wire |
| [55](bugs/55-stored-values-leak.md) | Stored values stay private | | A backup must run as the peer's user, or as root | |
| [56](bugs/56-blind-leads.md), [72](bugs/72-meeting-places.md) | No lead is blind to a measure | With all fit leads out, a task takes two more hops, and its relay's memory | | wire |
| [57](bugs/57-a-record-on-one-disk.md) | Fewer ways to gather records | | No rollup may name every column, nor a `GROUP BY` under casts that lose nothing | A new table's families are ordered differently |
| [58](bugs/58-repair-with-most-of-a-cell-off.md), [59](bugs/59-repair-while-the-detector-changes.md) | Repair starts when the detector is cut off or changes | If a cell is split, the smaller side's detector acts too, after 20 s | | wire |
| [64](bugs/64-slow-voter-after-a-blackout.md), [65](bugs/65-votes-on-one-machine.md), [66](bugs/66-remove-of-voters.md) | Voters are chosen and removed with more care | Passing over a slow voter after a blackout takes about 20 s. A slow peer keeps its vote where no other machine is free | A voter must be drained before it is removed | catalog |
| [68](bugs/68-feeders-cut-off.md), [69](bugs/69-link-to-the-leader.md), [71](bugs/71-full-link.md), [75](bugs/75-other-ports.md) | Peers go round broken links | One more hop while a link is broken. Queries wait for a peer with a full link, and may time out | | wire |
| [70](bugs/70-flapping-holders.md) | A peer that stalls twice stays out for the round | Its columns are rebuilt for the rest of that round, also after false alarms | | |
| [74](bugs/74-feed-after-a-pause.md) | The history of changes is bounded | A peer that is over 16 MiB behind fetches a whole view | 16 MiB of tables' definitions: about 15,000 usual tables, or 340 of the widest | |
| [78](bugs/78-documented-statements-refused.md), [79](bugs/79-retained-snapshot-refused.md) | Documented statements and retained snapshots are answered | A commit has about 16 more bytes, and up to 512 if its times are scattered | | wire, catalog |
| [77](bugs/77-restored-plan.md) | The catalog refuses ids that are taken | An `invite` that loses a race takes other ids, which leaves gaps | | wire, catalog |
| [82](bugs/82-query-statistics.md) | Both ends count a call | A round that used a stand-in or a hedge takes one more round trip, with a call to each member. Every request is 12 bytes longer | | wire |
| [83](bugs/83-fetching-ahead.md) | Nothing is fetched ahead | With stragglers, median waits were 1.2 to 2 times as long in one earlier comparison on 140 machines, and 16 of 800 queries were refused, where none had been | | wire |
| [120](bugs/120-too-large-for-its-root.md) | A query that cannot fit its root is told so | It runs twice first. One that needs over three quarters of the budget may be told `too_large` though it would just fit | | |
| [147](bugs/147-relay-from-outside-the-group.md) | A relay from outside the group gets a step last | Such a step may wait for a slow peer | | |
| [155](bugs/155-catalog-grows-on-full-disks.md) | Appends that store no row do not grow the catalog on full disks | While a voter is full, an empty append under a new name may get `too_few_peers` | | wire, catalog |
| [170](bugs/170-column-called-user.md), [171](bugs/171-parameter-with-two-types.md) | Columns and parameters keep their meaning | A statement that repeats a parameter without a type is bound twice | A column called `localtime`, `current_user` or the like needs quotes | |
| [171](bugs/171-parameter-with-two-types.md), [175](bugs/175-escapes.md), [176](bugs/176-numbers-in-quotes.md) | Strings and parameters are read as PostgreSQL reads them | One more pass over each statement | A parameter that is an instant is described as `TIMESTAMPTZ`. A sum is truncated by a whole divisor in quotes too | |
| [188](bugs/188-rollup-waits-for-dead-members.md) | A rollup does not wait for dead members for good | After their grace it is built again from all its stripes | | |
| [195](bugs/195-long-strings-on-their-way.md) | Fetched columns ask for room at both ends | Stripes of long strings are rebuilt one at a time, which took three times as long. A member without room may make a large rebuild `overloaded` | | |
| [196](bugs/196-pieces-pile-up.md), [207](bugs/207-large-appends-and-slow-disks.md) | A large piece waits for its turn | One more round trip from 512 KiB on. A disk with very slow syncs takes fewer large appends, since fewer share a sync: a quarter as many with syncs of 1 s. The rest get `overloaded` after 25 s | 16 MiB of large pieces at a member at a time | wire |
| [197](bugs/197-answer-after-the-timeout.md) | The timeout covers writing out the answer | A long answer that is computed just in time gets `timeout` | | |
| [198](bugs/198-recover-drops-the-last-append.md), [200](bugs/200-recover-of-a-working-catalog.md) | `recover` counts marks, and looks at the logs again after its wait | It copies the catalog a third time, and waits up to 2 s more for silent peers | | wire |
| [202](bugs/202-snapshot-of-a-statement.md) | A second delivery is told the snapshot of the first | | | catalog |
| [270](bugs/270-top-k-outside-its-bound.md), [271](bugs/271-top-k-depends-on-the-cut.md) | `approx_top_k` lists the truly heaviest values | Where weights are close it scans the rows, even with a rollup, and costs what `mode` does. Its bound is up to 2.3 times as wide | | wire, rollups |
| [295](bugs/295-ties-change-at-one-snapshot.md) | Groups leave an aggregation sorted, and ties are cut by key | The root sorts the groups that it keeps. A query that keeps a million takes about twice as long | A sort under a `LIMIT` takes 8 more bytes for each row, and two more operators | |
| [240](bugs/240-a-second-founding.md) | A cluster is founded once | One from `init` waits for `shardcount found`, unless all its peers are where `init` ran ([248](bugs/248-one-more-step-after-init.md)) | Files whose directories were all emptied found nothing | an empty file in p0's `dir`, until it has founded |
| [244](bugs/244-directory-changed-under-a-voter.md) | A running peer checks the catalog's files | One `open` for each sync of a voter's log. A voter reads its log and checkpoint back every 1 to 5 s, mostly from the kernel's cache | | |
| [242](bugs/242-arbiters-on-large-machines.md) | Arbiters are spread over machines | With machines of unequal size, fewer peers are arbiters | `catalog.robust` is false with under 14 machines; wait for `catalog.complete` there | wire |
| [243](bugs/243-drains-below-14.md), [247](bugs/247-removed-arbiters.md) | Drains and removals leave enough peers | A draining peer takes appends while there are no 14 others. A drain ends only when 14 others answer, with one more commit. `remove` waits for the panel, and for the same answers if no drain has ended | | wire, catalog |
| [245](bugs/245-recover-run-again.md) | A recovery's roster names the former voters | | | wire, catalog |
| [320](bugs/320-drained-peers-get-appends.md) | The end of a drain is final | Appends are refused while a cell has under 14 peers besides the drained ones. A drain waits while there are no 14 others | | catalog |
| [340](bugs/340-names-of-a-kept-statement.md), [342](bugs/342-edges-of-buckets.md) | A prepared statement keeps its names, and a decimal its bucket | A statement whose columns were renamed is refused once, which ends a transaction | Beside a decimal, even a bound such as `0.0`, asyncpg's parameters for `width_bucket` must be decimals, or be cast to `FLOAT8` | |
| [346](bugs/346-text-as-numeric.md) | A cast to `NUMERIC` drops no digits of a text | | Text that is not a constant needs a precision and a scale, or `DOUBLE`, also in an older view. asyncpg cannot send the text `NaN` for such a cast | |
| [263](bugs/263-files-from-dataframes.md) | `load` reads an Arrow file by its index | | One that is compressed or piped needs room for a temporary copy | |
| [267](bugs/267-resume-after-a-short-append.md) | A resumed load finds where its file once ended | Arrow and Parquet are digested row by row, and each append of a load takes one more commit | A load takes two more producers if it is resumed, one for each resumption, and one for each time that its input has grown. None is resumed while there is no room for producers | A load from before cannot be resumed |
| [300](bugs/300-load-across-a-recovery.md) | A load's appends are refused after a `recover` | Any recovery stops a running load, which must be resumed | | `recovered_at` in HTTP |
| [310](bugs/310-recover-falls-back-to-an-older-state.md) | `recover` keeps every commit that a peer which answers has | It fails, and must be run again, if no such peer can deliver its log | | |
| [262](bugs/262-offsets-of-drivers.md) | A parameter that meets a `TIMESTAMP` loses its offset | | An instant that is sent without a type needs `::timestamptz` | |
| [265](bugs/265-append-outlives-its-table.md), [266](bugs/266-browser-resends-a-drop.md) | Late copies of appends and of the console's statements are kept out | An append for a table that was made while its peer was paused gets `timeout` for half a second. A change from the console takes one more read and one more commit | | wire, catalog; `table_id` and `once` in HTTP |
| [347](bugs/347-arithmetic-on-epochs.md) | `extract` gives `epoch`, `second` and `millisecond` as decimals | Up to about twice the processor time, in one run on a busy machine. A rollup of such a field must be made again to serve queries | In JSON they are strings, no longer numbers. Arithmetic and comparisons that need over 38 digits are refused, and so are an exact quantile of millions of epochs in milliseconds or of durations times a factor of many digits, and three million groups by an epoch | wire |
| [360](bugs/360-same-log-ids-after-a-restore.md) | Entries name the process that wrote them | | | wire, catalog |
| [334](bugs/334-later-voters-after-a-restore.md) | A peer checks the list of voters on its disk before it passes it on | Once after a start, callers with an older list wait for a round of calls to the voters, or up to 8 s if those have no leader | | wire |
| [390](bugs/390-drained-with-the-only-copy.md) | A drain waits until the peer has handed its fragments over | It waits for repair if a fragment's new holder dies before it has said that it holds it. That of a silent peer waits while a stripe is unreadable and lacks a slot that the peer once had. `remove` surveys the cell once more | | wire |
| [405](bugs/405-arithmetic-on-quotients.md) | Arithmetic on means and quotients of decimals is done on their digits | On raw rows it takes about twice the processor time. A rollup that has it must be made again to serve queries | | wire |
| [440](bugs/440-quotient-in-the-wrong-bucket.md) | So is `width_bucket` of them | It does more for each row. A rollup with such a key must be made again to serve queries | | wire |
| [400](bugs/400-retention-after-recover.md) | A recovery holds a retention that had been made longer | Nothing expires in that table until it is set again | | wire, catalog |
| [402](bugs/402-column-alike-but-for-case.md), [408](bugs/408-look-up-table-unreadable.md) | `ADD COLUMN` checks more | | No new column that differs only in case from another, or that would overfill a look-up table | |
| [403](bugs/403-rows-set-aside-come-twice.md) | A load's mark counts the rows that were set aside | | No resumption once such a row fits or has gone | a load's marks |
| [409](bugs/409-producers-fill-a-voter.md) | Producers do not take the room of queries | | A voter with very many passes its memory sooner | |
| [415](bugs/415-panel-of-the-retired.md) | A panel does not grow by silent peers, nor take them at the cost of its reserve | It waits until they answer or are marked as down | | |
| [435](bugs/435-two-processes-in-one-directory.md) | A peer locks its directory | A new process does not start there until the old one has ended | | |
| [416](bugs/416-rebuilt-query-waits-for-the-slow.md) | A peer whose short work waits counts as slow | Its columns are rebuilt meanwhile, and as the leader it can be voted out | | |
| [411](bugs/411-recover-passes-over-a-log.md) | `recover` looks for logs at every peer | It calls every peer in two rounds, 256 at a time | | |
| [420](bugs/420-piece-behind-an-unnoticed-gap.md) | A member that misses a staged piece settles as after a start | The appends under way in its groups are sent again | | |
| [421](bugs/421-held-retention-swallows-rows.md) | A held retention counts as none | | No row from before the horizon is taken meanwhile | wire, catalog |
| [423](bugs/423-open-files.md) | Open fragments take half of the descriptors at most | Under a limit below 4,096, queries open files more often | Idle connections are closed when descriptors run out | |
| [426](bugs/426-expired-in-the-lost-end.md) | A recovery keeps the furthest floor that was noted | Every peer writes a file each time a floor moves | No row from before that floor is taken, if the period that came back would keep it | wire, catalog |
| [460](bugs/460-drained-with-another-cells-fragment.md) | A drain asks other cells too | Once there has been a recovery, a drain may survey every cell. That of a peer whose disk hangs then waits while any stripe is degraded, and that of a silent peer while any is unreadable | | |

## Timings

The code from before the fixes and d83d62e, which has most of them, ran in turn, three times each, on a quiet machine of 32 cores:

    shardcount bench --rows 3M --duration 20 --rate 60000 --append-rate 40k --seed 1 --rough --outage 8

That is 28 peers, one of them slow and one dead, and 333 queries a run. Each figure is the median of the three runs, with their range.

| | before | after |
| --- | --- | --- |
| a query's median wait | 14.5 ms (14.3 to 15.0) | 18.7 ms (17.4 to 18.9) |
| its 90th percentile | 27.0 ms (26.5 to 29.1) | 34.7 ms (33.1 to 35.1) |
| its 99th percentile | 71.1 ms (69.5 to 73.3) | 70.6 ms (69.8 to 73.8) |
| a heavy query's median wait | 25.7 ms (25.6 to 27.4) | 32.0 ms (31.5 to 33.7) |
| an acknowledgement's median wait | 39.8 ms (39.8 to 40.0) | 41.4 ms (40.7 to 41.5) |
| its 99th percentile | 155 ms (153 to 172) | 161 ms (159 to 182) |
| rows a second in small appends, while loading | 447,000 (445,000 to 456,000) | 347,000 (344,000 to 372,000) |
| processor time of the whole run | 211 s (210 to 219) | 257 s (246 to 258) |

The same again with 9af2948, which has all but the last change to `load`. The faults hit the catalog's leader in one of its runs.

| | before | after |
| --- | --- | --- |
| a query's median wait | 14.6 ms (14.5 to 15.5) | 18.4 ms (18.2 to 19.5) |
| its 99th percentile | 71.2 ms (68.6 to 71.9) | 68.8 ms (68.1 to 75.2) |
| an acknowledgement's median wait | 40.0 ms (39.9 to 40.3) | 41.5 ms (41.1 to 41.8) |
| its 99th percentile | 159 ms (157 to 160) | 164 ms (164 to 193) |
| rows a second in small appends, while loading | 414,000 (409,000 to 445,000) | 352,000 (336,000 to 362,000) |
| processor time of the whole run | 218 s (210 to 227) | 255 s (255 to 263) |

And with 5b2ed22. The faults hit the leader in one run of the earlier code.

| | before | after |
| --- | --- | --- |
| a query's median wait | 14.5 ms (14.4 to 14.8) | 17.5 ms (17.2 to 17.8) |
| its 99th percentile | 72.6 ms (68.6 to 74.2) | 67.4 ms (61.7 to 70.3) |
| an acknowledgement's median wait | 39.8 ms (39.8 to 39.9) | 40.6 ms (40.5 to 40.8) |
| its 99th percentile | 154 ms (153 to 158) | 162 ms (159 to 164) |
| rows a second in small appends, while loading | 436,000 (430,000 to 440,000) | 354,000 (353,000 to 378,000) |
| processor time of the whole run | 213 s (210 to 221) | 244 s (237 to 249) |

And with 83f3572, which has the last fixes to appends, queries and the catalog. The faults hit the leader in one run of the earlier code.

| | before | after |
| --- | --- | --- |
| a query's median wait | 13.6 ms (13.5 to 14.0) | 16.9 ms (16.7 to 17.5) |
| its 99th percentile | 68.7 ms (65.8 to 69.1) | 59.8 ms (56.7 to 61.3) |
| an acknowledgement's median wait | 39.9 ms (39.8 to 40.0) | 41.0 ms (40.7 to 41.1) |
| its 99th percentile | 159 ms (157 to 162) | 161 ms (160 to 161) |
| rows a second in small appends, while loading | 452,000 (421,000 to 476,000) | 382,000 (357,000 to 397,000) |
| processor time of the whole run | 205 s (203 to 207) | 244 s (236 to 245) |

A comparison with bd31f5c before that says little, since other work slowed the machine in its later runs: queries' median waits were 13.8 to 28.9 ms before, and 18.5 to 74.0 after.

So the fixes cost 20 to 30% in a query's usual wait, and 15 to 22% in processor time. Before bugs 150 and 205 were fixed, on a2c5bee, it was 15% and 9%. The run is small and short: it says nothing of large tables, whose queries bug 83's fix slows most, nor of 1,000 peers.
