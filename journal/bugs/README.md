# The bugs

Each has a file that says how it showed, its cause, the fix and what that costs, and which tests show it. Bugs 1 to 85 were found at commit 5201993, and are ranked:
1 to 19 lost acknowledged rows, 20 to 38 gave wrong answers, 39 to 57 were crashes, hangs and holes, and the rest outages, stalled repair and untrue reports.
Numbers up to 999 were found while those were being fixed, and have gaps. Bugs 1001 to 1133 were found at commit 5a180357, and those from 1200 while they were being fixed.

Bugs from 1700 were found at commit 80fad5c5, or while those of it were being ended. Bugs 3001 to 3082 were found at commit b1d9199f, and those from 3200 in later code.

Those that are open or partly fixed are the [known issues](../../README.md#known-issues). What is left of a *limit* is a case that [no program can tell](../../docs/limits.md#what-cannot-be-told-apart) from another. [costs-of-the-fixes.md](../costs-of-the-fixes.md) gathers the costs.

| | bug | state |
| ---: | --- | --- |
| [1](01-bad-disks-and-silent-voters.md) | One bad disk and four paused voters lost commits | Fixed |
| [2](02-peer-follows-its-old-cell.md) | A peer that is removed and restarted follows its old cell | Fixed |
| [3](03-passing-read-errors.md) | A few seconds of read errors made peers delete sound pieces | Fixed |
| [4](04-dead-disk.md) | A disk that died or turned read-only under a living peer counted as whole | Fixed |
| [5](05-wrong-clocks-and-an-outage.md) | Two wrong clocks and a rolling outage expire a whole table | Fixed |
| [6](06-scrub.md) | The scrub read the page cache, and took up to twice its period | Fixed |
| [7](07-pieces-behind-a-gap.md) | A member that came back empty acknowledged pieces that it could not use | Fixed |
| [8](08-rows-behind-an-old-horizon.md) | Rows behind an old horizon are acknowledged and deleted | Fixed |
| [9](09-shared-producer-names.md) | One token could use another's producer, or a listener's | Fixed |
| [10](10-producer-names-not-utf8.md) | Producers whose names are not UTF-8 were taken for one | Fixed |
| [11](11-ddl-sent-twice.md) | `shardcount sql` sent DDL twice | Fixed |
| [12](12-nested-comments.md) | `shardcount sql` ran a statement inside a nested comment | Fixed |
| [13](13-deleted-despite-a-rollback.md) | A retention or a `DROP` took effect though its transaction was rolled back | Fixed |
| [14](14-load-claims-too-much.md) | `load` reported success for rows that it had not stored | Fixed |
| [15](15-peer-runs-twice.md) | A peer that runs twice splits the catalog | Fixed |
| [16](16-newcomer-deletes-kept-rows.md) | After `recover`, a restarted newcomer deletes the only copies of kept rows | Fixed |
| [17](17-append-outlasts-recover.md) | An append that outlasts `recover` has its strings turned into others | Fixed |
| [18](18-dir-overwritten.md) | `dev` and `host` overwrote an edited `dir` | Fixed |
| [19](19-unsynced-copy.md) | A record whose sync failed could displace its synced copy | Fixed |
| [20](20-late-append-between-rounds.md) | A late append between two rounds drops a measure from a top-k | Fixed |
| [21](21-names-at-old-snapshots.md) | Names are bound in the newest catalog, whatever the snapshot | Partly fixed |
| [22](22-paused-voters-after-recover.md) | After `recover`, voters that were only paused answer from the old catalog | Fixed |
| [23](23-column-numbers-reused.md) | After `recover`, a new column has the data or the type of one that was given up | Fixed |
| [24](24-query-outlasts-recover.md) | A query that outlasts `recover` answers from both catalogs | Fixed |
| [25](25-values-stored-changed.md) | Parquet and Arrow values were stored changed | Fixed |
| [26](26-guessed-type-merges.md) | `load --create` guessed a type that merged values | Fixed |
| [27](27-listeners-wrong-and-uncounted.md) | Listeners stored wrong figures and texts, and lost records without counting them | Fixed |
| [28](28-timestamptz-columns.md) | `TIMESTAMPTZ` columns are shifted the wrong way | Fixed |
| [29](29-cte-over-a-join.md) | A CTE over a join has different rows at each reading | Fixed |
| [30](30-approximate-values-without-a-bound.md) | Approximate values come without a bound, and some answers without their snapshot | Fixed |
| [31](31-range-frames.md) | `RANGE` frames take the wrong rows | Fixed |
| [32](32-ignored-clauses.md) | Clauses are accepted and ignored | Fixed |
| [33](33-rarer-wrong-sql.md) | Rarer kinds of wrong SQL | Fixed |
| [34](34-postgres-values.md) | The PostgreSQL port had fractions cut off, changed types unannounced, and sent NULs | Fixed |
| [35](35-repeatable-read.md) | `REPEATABLE READ` was accepted and not honoured | Fixed |
| [36](36-expired-rows-unsaid.md) | PostgreSQL, the shell and the console did not say that rows had expired | Fixed |
| [37](37-ranges-of-other-aggregates.md) | `range_unavailable` leaves out the ranges of a query's other aggregates | Fixed |
| [38](38-remembered-lookups.md) | A remembered look-up table answers with nine fragments | Fixed |
| [39](39-statement-overflows-the-stack.md) | One `SELECT` overflows a peer's stack | Fixed |
| [40](40-paged-queries-deadlock.md) | Four `count(DISTINCT)` at one peer deadlock | Fixed |
| [41](41-full-disks-stop-the-catalog.md) | Full disks stopped the catalog | Fixed |
| [42](42-rows-in-many-hours.md) | One append of rows in many hours took the rollups' builders past 1 GiB, again at every restart | Fixed |
| [43](43-labels-fill-every-peer.md) | Labels filled every peer for good | Fixed |
| [44](44-sealing-wide-tables.md) | Sealing a wide table took all members past their limit, at every restart | Fixed |
| [45](45-very-long-strings.md) | One very long string took peers to 900 MiB, and broke queries on its column for good | Fixed |
| [46](46-many-aggregates-fill-members.md) | A query of a few KB takes ten members past 1 GiB | Fixed |
| [47](47-short-statements-fill-their-root.md) | Short statements take their root past 1 GiB | Fixed |
| [48](48-work-after-the-timeout.md) | Work goes on after its timeout, and eight statements block a peer | Fixed |
| [49](49-small-arrow-bodies.md) | Small Arrow bodies took hours of a thread, or 1 GiB | Fixed |
| [50](50-parquet-reader-deadlock.md) | A Parquet file deadlocked its reader, and blocked all compressed appends | Fixed |
| [51](51-large-sorts-refuse-each-other.md) | Large sorts refuse each other until none is answered | Fixed |
| [52](52-statements-that-panic.md) | Some statements panic, and get `internal` | Fixed |
| [53](53-revoked-peer-gets-in.md) | A revoked peer still gets in | Partly fixed |
| [54](54-revoked-token-lingers.md) | A revoked token listed and killed statements, and read an open cursor | Fixed |
| [55](55-stored-values-leak.md) | Stored values reached status, logs and terminals, and any local user could read fragments | Fixed |
| [56](56-blind-leads.md) | With four peers dead, a lead is handed complete records | Fixed |
| [57](57-a-record-on-one-disk.md) | One disk holds a complete record, and a rollup or a cast gathers whole records | Partly fixed |
| [58](58-repair-with-most-of-a-cell-off.md) | Repair never starts once over half of a cell is off | Fixed |
| [59](59-repair-while-the-detector-changes.md) | Repair never starts while the detector's link comes and goes | Fixed |
| [60](60-no-repair-after-lost-column.md) | A stripe is never repaired after `recover` gives up an `ADD COLUMN` | Fixed |
| [61](61-repair-at-the-cap.md) | A peer at its cap could not mend its fragments | Fixed |
| [62](62-seeds-gone.md) | An emptied or invited peer never joins once its seeds are gone | Fixed |
| [63](63-unreadable-file.md) | One unreadable file kept a peer from starting, and a frozen file system stopped its queries | Fixed |
| [64](64-slow-voter-after-a-blackout.md) | One slow voter kept the cluster down after a blackout | Fixed |
| [65](65-votes-on-one-machine.md) | Full disks moved most votes to one machine | Fixed |
| [66](66-remove-of-voters.md) | `remove` over HTTP let voters go at once | Fixed |
| [67](67-half-cut-relay.md) | One feeder with some broken links fails a third of all queries | Fixed |
| [68](68-feeders-cut-off.md) | Feeders that cannot reach the voters stop their cell | Fixed |
| [69](69-link-to-the-leader.md) | One broken link to the leader stops a peer's appends | Fixed |
| [70](70-flapping-holders.md) | Holders that stall now and then make a query start over until it times out | Fixed |
| [71](71-full-link.md) | A live tenth member with a full link is reported as lost | Fixed |
| [72](72-meeting-places.md) | With at most four peers out, a `GROUP BY` or an expression gets `too_few_peers` | Partly fixed |
| [73](73-spares-used-up.md) | A small cell uses up its spares, and its groups multiply | Partly fixed |
| [74](74-feed-after-a-pause.md) | A paused peer that missed over 96 MiB of changes never catches up | Fixed |
| [75](75-other-ports.md) | The cluster did not come back on other ports | Fixed |
| [76](76-founding-with-host.md) | `host` gave up after five minutes, or waited for ever for a founder that had restarted | Partly fixed |
| [77](77-restored-plan.md) | A restored plan gave out the ids of living peers | Fixed |
| [78](78-documented-statements-refused.md) | Documented statements are refused | Fixed |
| [79](79-retained-snapshot-refused.md) | A snapshot whose rows are all retained is refused as expired | Partly fixed |
| [80](80-full-disk-reports.md) | Full disks were misreported | Fixed |
| [81](81-unfinished-fragment.md) | A half-written fragment outlived its table | Fixed |
| [82](82-query-statistics.md) | `network_bytes` leaves out up to a half, and `rows_by_route` counts hedged rows twice | Partly fixed |
| [83](83-fetching-ahead.md) | Fetching ahead moves raw values that no query needs | Fixed |
| [84](84-untrue-documents.md) | The documents said untrue things, and some tests expected a failure as if it were right | Fixed |
| [85](85-seen-and-never-traced.md) | Failures under heavy load that were seen and never traced | Partly fixed |
| [92](92-discard-without-hand-over.md) | A moved fragment could be discarded without being handed over | Fixed |
| [98](98-words-taken-for-something-else.md) | A unit after `::INTERVAL`, and the pattern of `substring`, are taken for something else | Fixed |
| [107](107-window-in-itself.md) | A window that names itself ends the peer | Fixed |
| [108](108-union-of-sorted-rows.md) | A union of rows sorted by many columns fills its root | Fixed |
| [120](120-too-large-for-its-root.md) | A query that can never fit its root is told `overloaded` | Fixed |
| [125](125-loads-and-old-horizons.md) | `shardcount load` does not see that a row is behind an old horizon | Fixed |
| [140](140-hangup-under-nohup.md) | Under `nohup`, a hangup stopped all of a machine's peers | Fixed |
| [147](147-relay-from-outside-the-group.md) | A relay from outside the group can be given a step of a task that is done apart | Fixed |
| [150](150-voters-on-both-sides-of-a-cut.md) | Seven voters that are cut off miss commits, if three of them also run on the other side | Fixed |
| [151](151-robust-with-a-dead-arbiter.md) | Status called the catalog robust while a dead peer was still an arbiter | Fixed |
| [152](152-fragment-left-behind.md) | A fragment that arrived after its stripe had gone stayed on the disk | Fixed |
| [155](155-catalog-grows-on-full-disks.md) | Appends that stored no row filled the catalog's part of a full disk | Fixed |
| [170](170-column-called-user.md) | A column called `user` was read as the session's user | Fixed |
| [171](171-parameter-with-two-types.md) | A parameter that was written twice had two types | Fixed |
| [172](172-text-read-as-something-else.md) | More text that was read otherwise than by PostgreSQL | Fixed |
| [173](173-far-years-on-the-port.md) | The PostgreSQL port wrote far years as ISO 8601 does | Fixed |
| [174](174-more-documented-statements-refused.md) | More statements that the documents offer were refused | Fixed |
| [175](175-escapes.md) | Some escapes were read otherwise than by PostgreSQL | Fixed |
| [176](176-numbers-in-quotes.md) | A number in quotes changed how a mean was rounded, and a sum divided | Fixed |
| [180](180-revoke-waits-for-a-frozen-peer.md) | `revoke` waited for a frozen peer | Fixed |
| [188](188-rollup-waits-for-dead-members.md) | A rollup waited for good for members that were dead | Fixed |
| [195](195-long-strings-on-their-way.md) | One query over many stripes of long strings took peers to 999 MiB | Fixed |
| [196](196-pieces-pile-up.md) | Large pieces piled up at a member, outside its budget | Fixed |
| [197](197-answer-after-the-timeout.md) | A starved peer answered long after the timeout, and kept what ended queries had queued | Fixed |
| [198](198-recover-drops-the-last-append.md) | `recover` gave up an acknowledged append that the voters who were left all had | Fixed |
| [199](199-a-lost-recovery-outranks-later-ones.md) | The log of a recovery that was lost outranks those of later ones | Fixed |
| [200](200-recover-of-a-working-catalog.md) | `recover` replaces a catalog that works, and drops what it has just acknowledged | Fixed |
| [202](202-snapshot-of-a-statement.md) | The reply to DDL can name a later snapshot than the first that has its effect | Fixed |
| [203](203-unfinished-handshakes.md) | Unfinished TLS handshakes take a peer past its memory | Fixed |
| [204](204-expired-rows-called-lost.md) | A relay that is cut off has expired rows called lost | Fixed |
| [205](205-clocks-stopped-in-a-pause.md) | Voters whose clocks stood still during a `recover` answer from the old catalog | Fixed |
| [206](206-more-than-half.md) | `recover` and the voters need more peers than was promised | Open |
| [207](207-large-appends-and-slow-disks.md) | Large appends that wait for a slow disk get `too_few_peers` | Fixed |
| [230](230-system-tables-at-old-snapshots.md) | The system tables listed the newest tables at any snapshot | Fixed |
| [231](231-load-races-a-longer-retention.md) | A load failed with later rows stored, if a retention was lengthened under it | Fixed |
| [240](240-a-second-founding.md) | Seeds that all came back with empty disks founded a second cluster | Fixed |
| [241](241-stale-seeds-hide-moved-peers.md) | After peers had moved, a blackout left the cluster down | Fixed |
| [242](242-arbiters-on-large-machines.md) | Losing four large machines stopped the cluster for good | Fixed |
| [243](243-drains-below-14.md) | Drains left a cell with under 14 peers for appends | Fixed |
| [244](244-directory-changed-under-a-voter.md) | A voter whose directory was emptied or put back while it ran acknowledged into a deleted file | Fixed |
| [245](245-recover-run-again.md) | A `recover` that was run again could restart from an ancient log | Fixed |
| [246](246-replacement-in-another-cell.md) | A dead peer's replacement joined another cell | Fixed |
| [247](247-removed-arbiters.md) | `remove` was granted while the peer was still an arbiter | Fixed |
| [248](248-one-more-step-after-init.md) | A cluster from `init` needs one more command to form | Fixed |
| [260](260-top-k-names-that-share-slots.md) | Through a rollup, `approx_top_k` drops the heaviest values | Fixed |
| [261](261-empty-values-in-ipfix.md) | An empty value in IPFIX loses the rest of its set, uncounted | Fixed |
| [262](262-offsets-of-drivers.md) | A driver's local time is shifted by its machine's offset | Fixed |
| [263](263-files-from-dataframes.md) | Sound files from Polars and pandas cannot be loaded | Fixed |
| [264](264-commit-delivered-after-a-drop.md) | An append that was seen is refused, or stored again, if its table is dropped meanwhile | Fixed |
| [265](265-append-outlives-its-table.md) | A paused peer stores an old append in the next table of that name | Fixed |
| [266](266-browser-resends-a-drop.md) | The browser sends the console's `DROP TABLE` a second time | Fixed |
| [267](267-resume-after-a-short-append.md) | `--resume` refuses rows that were added after a short last append | Fixed |
| [268](268-another-version-taken-for-damage.md) | A catalog of another version was taken for damage, and a new cluster founded over it | Fixed |
| [269](269-totals-and-rates-of-flows.md) | Running totals of flows were summed, and rates given to the wrong flows | Fixed |
| [270](270-top-k-outside-its-bound.md) | `approx_top_k` breaks its bound among many values of like weight | Fixed |
| [271](271-top-k-depends-on-the-cut.md) | `approx_top_k` at one snapshot changes once a rollup is built | Fixed |
| [272](272-negative-zero-in-a-look-up-table.md) | A look-up table gives back -0 as 0 | Fixed |
| [273](273-unmatched-rows-grouped-for-each-page.md) | A look-up table's unmatched rows are grouped afresh for every page | Fixed |
| [285](285-late-change-undoes-a-later-one.md) | A change that was given up takes effect after a later one | Fixed |
| [286](286-retry-too-large-after-add-column.md) | After `ADD COLUMN`, the retry of a committed append is `too_large` | Fixed |
| [287](287-long-commands-in-the-log.md) | Long commands take the voters past their memory, and strand one that was paused | Fixed |
| [295](295-ties-change-at-one-snapshot.md) | Rows that tie change from one asking of a snapshot to the next | Fixed |
| [296](296-bound-lost-in-a-product.md) | A relative bound is lost in a product with a decimal or a sum | Fixed |
| [300](300-load-across-a-recovery.md) | A load that runs across `recover` claims rows that were given up | Fixed |
| [305](305-set-local-outside-a-transaction.md) | `SET LOCAL` and `SET TRANSACTION SNAPSHOT` did nothing outside a transaction, without a word | Fixed |
| [310](310-recover-falls-back-to-an-older-state.md) | `recover` falls back to an older state when its last copy of the log fails | Fixed |
| [311](311-recover-before-the-first-cells.md) | `recover` before the first cells are formed succeeds, and the cluster stays down | Fixed |
| [312](312-lone-voter-stops.md) | `recover` succeeds, and the catalog stays down | Fixed |
| [320](320-drained-peers-get-appends.md) | Peers that `drain` had called free to switch off were given appends | Fixed |
| [321](321-invite-after-the-founders.md) | `invite` failed once every peer in `cluster.json` was retired | Fixed |
| [322](322-null-keys.md) | A `null` key kept a peer from starting | Fixed |
| [330](330-late-drop-after-a-removal.md) | A drop that was given up goes through after a later change of its table | Fixed |
| [331](331-order-ends-after-a-pause.md) | An order whose body ends after a pause counts as a new one | Fixed |
| [332](332-arrived-fragments-unused.md) | Repair does not use the fragments that have arrived in a move | Fixed |
| [333](333-late-voter-after-a-restore.md) | One voter from before a restore overthrows the restored catalog | Fixed |
| [334](334-later-voters-after-a-restore.md) | A peer that knew later voters stops a restored cluster | Partly fixed |
| [335](335-order-of-tests-by-route.md) | A division by zero depends on the route | Fixed |
| [340](340-names-of-a-kept-statement.md) | A prepared statement gave values under the wrong names | Fixed |
| [341](341-pretty-sizes.md) | `pg_size_pretty` was NULL for every value | Fixed |
| [342](342-edges-of-buckets.md) | A decimal on an edge fell in the bucket before | Fixed |
| [343](343-times-and-counts-of-flows.md) | Some standard times and counts of flows were not read | Fixed |
| [344](344-hosts-of-syslog.md) | A syslog message got a host that it did not name | Fixed |
| [345](345-plain-sql-refused.md) | `x>-1` and other plain SQL was refused | Fixed |
| [346](346-text-as-numeric.md) | Text that was cast to `NUMERIC` lost digits | Fixed |
| [347](347-arithmetic-on-epochs.md) | Arithmetic on epochs is slightly off | Fixed |
| [360](360-same-log-ids-after-a-restore.md) | A peer that runs through a restore misses the fork if the same voter is elected again | Fixed |
| [390](390-drained-with-the-only-copy.md) | `drain` calls a peer spare that has the only copy of a fragment | Fixed |
| [391](391-token-shown-to-a-revoked-peer.md) | The commands show the token to a revoked peer | Fixed |
| [392](392-no-machine-can-be-added.md) | No machine can be added without p0's file, or with the operator's certificate | Fixed |
| [400](400-retention-after-recover.md) | `recover` brings back a shorter retention, which deletes kept rows | Fixed |
| [401](401-status-hides-the-alarm.md) | `shardcount status` hides the alarm for lost commits | Fixed |
| [402](402-column-alike-but-for-case.md) | A new column's values are stored in an old one whose name differs only in case | Fixed |
| [403](403-rows-set-aside-come-twice.md) | `--resume` stores rows that had been set aside and loaded | Fixed |
| [404](404-tally-of-a-run-taken-over.md) | A load that was taken over tells a false count | Fixed |
| [405](405-arithmetic-on-quotients.md) | Arithmetic on quotients of decimals is slightly off | Fixed |
| [406](406-small-wrong-values-of-listeners.md) | Four small wrong values in the listeners | Fixed |
| [407](407-offset-through-nullif.md) | A parameter's offset counted after `nullif` | Fixed |
| [408](408-look-up-table-unreadable.md) | A look-up table's rows can become unreadable for good | Fixed |
| [409](409-producers-fill-a-voter.md) | Producers fill a voter's memory | Partly fixed |
| [410](410-versions-not-raised.md) | Formats changed, and kept their versions | Fixed |
| [411](411-recover-passes-over-a-log.md) | `recover` passes over the best log, though its peer answers | Fixed |
| [412](412-drained-arbiters.md) | Drained peers are made arbiters again | Fixed |
| [413](413-small-faults-of-the-tools.md) | Five small faults of the operator's tools | Fixed |
| [414](414-nullif-of-networks.md) | `nullif` of two networks was a network | Fixed |
| [415](415-panel-of-the-retired.md) | Two restarts soon after a recovery stop the cluster | Fixed |
| [416](416-rebuilt-query-waits-for-the-slow.md) | A rebuilt query waits for four slow machines | Fixed |
| [417](417-slow-load.md) | A load is very slow when requests are | Fixed |
| [418](418-blackout-just-after-a-loss.md) | Four losses and a blackout, a second after another loss, stop a cluster that called itself robust | Fixed |
| [420](420-piece-behind-an-unnoticed-gap.md) | A member whose log had just been replaced acknowledged a piece behind the gap | Fixed |
| [421](421-held-retention-swallows-rows.md) | While `recover` held a retention, old rows were acknowledged and never seen | Fixed |
| [422](422-remove-of-a-forgotten-newcomer.md) | After `recover`, `remove` vouched for a running peer that had the only copy of a fragment | Fixed |
| [423](423-open-files.md) | Under a low limit on open files, all peers stopped taking clients | Fixed |
| [424](424-stand-ins-wait-for-each-other.md) | With four peers dead, stand-ins for long strings wait for each other's memory | Fixed |
| [425](425-elections-without-end.md) | Elections do not end while most voters are very slow | Fixed |
| [426](426-expired-in-the-lost-end.md) | After `recover`, rows that had expired in the lost end count as lost | Fixed |
| [427](427-repair-on-a-starved-machine.md) | Repair is very slow on a starved machine | Fixed |
| [428](428-blackout-just-after-recover.md) | A blackout within seconds of `recover` stops the cluster, if a few peers stay away | Fixed |
| [430](430-query-waits-for-deleted-rows.md) | A query whose rows have been deleted waits for silent peers | Fixed |
| [435](435-two-processes-in-one-directory.md) | A second process can be started on a running peer's directory | Fixed |
| [436](436-tokens-not-saved-again.md) | A failed write of the list of tokens is not tried again | Fixed |
| [440](440-quotient-in-the-wrong-bucket.md) | `width_bucket` puts a quotient on an edge into the wrong bucket | Fixed |
| [441](441-literal-among-networks.md) | A literal in quotes turns networks into addresses | Fixed |
| [442](442-slow-voter-hides-the-alarm.md) | One slow voter hides the alarm for lost commits, and the console never shows it | Fixed |
| [443](443-torn-line-begins-an-append.md) | `--resume` refuses a completed line that began an append | Fixed |
| [444](444-torn-at-a-line-end.md) | `--resume` refuses a row that was torn at a line end | Fixed |
| [450](450-case-passes-for-its-first-result.md) | A `CASE` passes for its first result | Fixed |
| [451](451-parameter-typed-by-the-wrong-use.md) | A parameter that is written twice takes its type from the wrong use | Fixed |
| [452](452-subquery-in-a-key.md) | A key of `ROLLUP` that holds a subquery is not NULL in the total | Fixed |
| [460](460-drained-with-another-cells-fragment.md) | `drain` calls a peer spare that has the only copy of another cell's fragment | Fixed |
| [461](461-second-recover-from-the-lost-end.md) | A second `recover` can go on from the end that the first gave up | Fixed |
| [505](505-sound-record-taken-for-damage.md) | The store took a sound record that it could not decode for damage | Fixed |
| [510](510-wrong-time-server.md) | Ten seconds of a wrong time server erase a table | Fixed |
| [511](511-slip-in-a-retention.md) | A slip in a retention cannot be taken back | Fixed |
| [540](540-flows-of-real-routers.md) | Real routers' flows were dropped, or stored with wrong or missing values | Fixed |
| [541](541-one-exporter-too-many.md) | A 257th exporter made a listener drop all flows | Fixed |
| [542](542-listeners-and-restarts.md) | A restart lost a listener's queue, and made its sampled flows too small | Fixed |
| [543](543-syslog-of-real-senders.md) | Syslog that ends with a NUL was lost, and switches' messages had no host or a wrong one | Fixed |
| [544](544-totals-of-flows-that-look-alike.md) | Running totals were taken from another flow's, or counted a second time | Fixed |
| [545](545-rates-and-templates-of-another-program.md) | A program got the sampling rate or the templates of another on its machine | Fixed |
| [560](560-query-just-after-healing.md) | A query just after a partition had healed called rows unavailable | Fixed |
| [570](570-other-rows-under-the-latest-sequence.md) | Other rows under a producer's latest sequence were acknowledged and dropped | Fixed |
| [571](571-expired-rows-untold.md) | A sender was not told that its rows had expired already | Fixed |
| [580](580-files-as-people-save-them.md) | Ordinary CSV and JSON files were refused, or loaded with wrong types and extra rows | Fixed |
| [581](581-parquet-footer-without-rows.md) | A Parquet file whose footer says 0 rows was loaded without its rows | Fixed |
| [582](582-binary-parameter-read-as-text.md) | A binary parameter without a declared type was read as text | Fixed |
| [583](583-midnight-twice.md) | A day's bucket in the Azores began after the time itself | Fixed |
| [601](601-labels-in-the-trash.md) | A table that was made anew every few minutes stopped all `CREATE TABLE` | Fixed |
| [602](602-slow-ticks-taken-for-jumps.md) | Slow disks were taken for jumps of the clocks | Fixed |
| [603](603-full-disks-after-an-upgrade.md) | After an upgrade, full disks purged no expired rows for a day | Fixed |
| [620](620-rounded-sum-became-a-double.md) | A rounded sum of `BIGINT`s became a double | Fixed |
| [640](640-a-tail-restored-twice.md) | Given-up rows were restored twice after two peers went off | Fixed |
| [641](641-given-up-rows-of-an-old-stripe.md) | Rows that joined a stripe from before the upgrade could not be restored | Fixed |
| [642](642-given-up-rows-on-newcomers.md) | Given-up rows were missed if newcomers joined another cell after `recover` | Fixed |
| [643](643-given-up-rows-under-a-former-name.md) | Given-up rows were listed under their table's former name | Fixed |
| [680](680-late-purge.md) | A late `PURGE` or `RESUME EXPIRY` acted on what came after it | Fixed |
| [681](681-datagram-delivered-twice.md) | A datagram of flows that the network delivered twice was stored twice | Fixed |
| [710](710-calls-wait-for-a-hopeless-dial.md) | During a partition, a call could wait 5 s for a dial to a peer that was known to be down | Fixed |
| [780](780-given-up-rows-behind-expired-ones.md) | Given-up rows were lost if the kept rows of their stripe had expired | Fixed |
| [860](860-long-root-token.md) | A peer's file gave away a founding token of over 64 bytes | Fixed |
| [880](880-the-simulation-wanted-purged-rows-back.md) | The simulation wanted rows back that had been purged as expired | Fixed |
| [890](890-two-cells-salvage-one-append.md) | Two cells salvaged the same append | Fixed |
| [891](891-a-burst-of-long-heads.md) | A burst of long HTTP heads took a peer past its memory | Fixed |
| [892](892-a-retry-found-before-its-stripe.md) | A given-up append is restored twice if its retry is found before its stripe | Fixed |
| [920](920-feeders-shunned-for-too-long.md) | After most voters had been paused, one dead feeder failed its peers' queries | Fixed |
| [930](930-unit-on-a-disk-of-its-own.md) | The systemd unit did not start on a disk of its own | Fixed |
| [1001](1001-resumed-load-counts-rows-set-aside.md) | A resumed load counted rows that it had set aside | Fixed |
| [1002](1002-ignored-new-column.md) | `ignore=*` dropped the values of a column that was just added | Fixed |
| [1003](1003-backup-over-later-files.md) | A backup that is unpacked over later files loses the next append | Fixed |
| [1004](1004-acknowledged-and-deleted.md) | A row from a purged time was acknowledged and deleted at once | Fixed |
| [1005](1005-full-disks-purge-a-table.md) | A dropped table was purged within its day when disks filled | Fixed |
| [1006](1006-five-bad-bits.md) | One bad bit on each of five peers loses a whole stripe | Fixed |
| [1007](1007-two-fragments-on-one-machine.md) | An append was acknowledged with two fragments on one machine | Fixed |
| [1008](1008-scrub-after-an-absence.md) | The scrub never makes up for the hours in which a peer was off | Fixed |
| [1009](1009-late-purges.md) | A late purge or shorter retention destroyed later rows | Limit |
| [1010](1010-drop-purges-versions.md) | A drop purged the former versions of a look-up table | Fixed |
| [1011](1011-changes-beside-a-replacement.md) | Changes beside a look-up table's replacement were confirmed and lost | Fixed |
| [1012](1012-deleted-before-the-search.md) | Given-up rows were deleted before the search had found them | Fixed |
| [1013](1013-purge-destroys-a-restored-table.md) | A purge of the trash destroyed a table that was already restored | Fixed |
| [1014](1014-cell-founded-in-the-lost-end.md) | The given-up rows of a cell that was founded in the lost end never reached the trash | Fixed |
| [1015](1015-forgotten-producer-taken-for-a-retry.md) | A forgotten producer's given-up append was taken for a retry | Fixed |
| [1016](1016-given-up-rows-without-a-definition.md) | Given-up rows could not be restored without a note of their definition | Limit |
| [1017](1017-remove-vouches-for-a-silent-peer.md) | `remove` vouches for a silent peer that a recovery has forgotten | Fixed |
| [1018](1018-one-later-note.md) | One later disk makes `recover` delete restored rows | Fixed |
| [1019](1019-retention-of-given-up-rows.md) | A retention did not know of given-up rows | Fixed |
| [1020](1020-commits-that-five-voters-forgot.md) | The sound pieces of a commit that five voters forgot are deleted | Fixed |
| [1021](1021-hidden-jump.md) | Status hid a jump of the clocks after a recovery | Limit |
| [1022](1022-uncounted-losses-of-listeners.md) | Listeners lost records without counting them | Fixed |
| [1023](1023-founded-twice.md) | A second cluster is founded under the same ids | Fixed |
| [1024](1024-version-2-was-not-frozen.md) | The formats of 5a180357 counted as drafts | Fixed |
| [1030](1030-two-rankings.md) | A top-k is wrong if its statement ranks the same aggregate in another way | Fixed |
| [1031](1031-ties-change-with-the-route.md) | Pages of a top-k repeat rows, and ties change with the route | Fixed |
| [1032](1032-one-byte-names.md) | A fragment of an abandoned history passes for a folded stripe | Fixed |
| [1033](1033-repeated-keys.md) | An aggregate whose `ORDER BY` repeats a key has the wrong order | Fixed |
| [1034](1034-chosen-by-an-approximate-value.md) | A count that is filtered by an approximate value is given as exact | Fixed |
| [1035](1035-now-of-one-clock.md) | `now()` is the clock of the one peer that was asked | Fixed |
| [1036](1036-stored-time-zone.md) | `CREATE TABLE AS` drops a time's zone | Fixed |
| [1037](1037-inserted-local-time.md) | `INSERT` shifts a driver's local time | Fixed |
| [1038](1038-values-rounded-by-other-rows.md) | One row of `INSERT ... VALUES` rounds another row's value | Fixed |
| [1039](1039-parameters-without-a-type.md) | A parameter without a type is shifted or rounded | Fixed |
| [1040](1040-ignored-snapshots.md) | A snapshot or a table's id that was asked for was ignored | Fixed |
| [1041](1041-cancelled-changes.md) | A change that was called cancelled or killed took effect | Fixed |
| [1042](1042-replaced-view-changes-a-type.md) | `CREATE OR REPLACE VIEW` changes a column's type | Fixed |
| [1043](1043-shown-view-is-another.md) | `SHOW CREATE TABLE` gives a statement that makes another view | Fixed |
| [1044](1044-hidden-division-by-zero.md) | A top-k over a join hides a division by zero | Fixed |
| [1045](1045-logarithms-in-doubles.md) | `floor(ln(1000.0) / ln(10.0))` is 2 | Fixed |
| [1046](1046-silent-differences.md) | Values differ from PostgreSQL's without a word | Limit |
| [1047](1047-create-changes-values.md) | `load --create` stored addresses as numbers, and merged values | Fixed |
| [1048](1048-values-from-a-damaged-file.md) | `load` stored changed values from a damaged compressed file | Fixed |
| [1049](1049-lines-that-are-no-rows.md) | A line of totals, a repeated header or a title was stored as rows | Limit |
| [1050](1050-rate-of-another.md) | A flow got the rate of another sampler, interface, line card or router | Fixed |
| [1051](1051-restart-on-the-same-port.md) | An exporter's restart went unnoticed on the same port | Fixed |
| [1052](1052-sampled-flows-as-unsampled.md) | Sampled flows were stored as unsampled before their rate had come | Fixed |
| [1053](1053-totals-counted-twice.md) | Running totals were counted twice, or merged | Fixed |
| [1054](1054-duplicates-stored-twice.md) | A duplicated datagram was stored twice | Fixed |
| [1055](1055-syslog-split-or-misnamed.md) | One syslog message became several rows, or got a wrong time or host | Fixed |
| [1056](1056-sflow-fields-left-out.md) | sFlow rows lacked addresses, a VLAN or the frame's length | Fixed |
| [1057](1057-late-requests-store-rows-twice.md) | Late requests and retries stored rows twice, or in the next table of their name | Limit |
| [1058](1058-refused-appends-restored.md) | A table of given-up rows had appends that were refused, or one twice | Fixed |
| [1059](1059-second-recover-keeps-half.md) | A second `recover` keeps half of a change | Fixed |
| [1060](1060-tools-that-hide-notices.md) | An answer looked whole or exact in tools that hide notices | Limit |
| [1070](1070-clocks-in-1970.md) | A peer whose clock says 1970 could not connect | Fixed |
| [1071](1071-deleting-floods-the-voters.md) | Deleting a few thousand stripes flooded the voters | Fixed |
| [1072](1072-no-room-for-the-catalog.md) | Disks without inodes, or a lowered cap, stopped the catalog | Fixed |
| [1073](1073-broken-links-at-the-leader.md) | Three broken links at the leader stopped a cell's appends | Fixed |
| [1074](1074-slow-feeders.md) | Three slow or frozen feeders failed the queries of sound peers | Fixed |
| [1075](1075-slow-learner.md) | A dead voter is never replaced once copying the catalog takes over 10 s | Fixed |
| [1076](1076-view-on-a-slow-link.md) | A restarted peer on a slow link never gets its view | Fixed |
| [1077](1077-answers-on-the-io-thread.md) | One statement froze its root, and the shell took it to more peers | Fixed |
| [1078](1078-means-hoard-buffers.md) | `mode()` of many means takes gigabytes | Fixed |
| [1079](1079-more-ways-past-the-memory.md) | More ways far past `memory_mib` | Partly fixed |
| [1080](1080-one-full-disk-fails-queries.md) | One full disk failed large queries | Fixed |
| [1081](1081-zone-that-cannot-be-lost.md) | Status says that a zone can be lost, and its loss stops the cluster | Fixed |
| [1082](1082-silent-name-servers.md) | Requests stall for 20 s when name servers go silent | Fixed |
| [1083](1083-recover-whose-client-hangs-up.md) | The cluster stays down if the client of `recover` hangs up | Fixed |
| [1084](1084-restored-founder.md) | A restored founder gives out the ids of a living machine | Partly fixed |
| [1085](1085-purged-rows-count-as-lost.md) | After `recover`, purged rows count as lost | Partly fixed |
| [1086](1086-reads-after-a-blackout.md) | Reads multiply while voters return from a blackout | Fixed |
| [1087](1087-one-slow-peer-is-waited-for.md) | One slow or half-cut peer is waited for | Fixed |
| [1088](1088-pauses-of-zones-and-rollouts.md) | A zone's outage pauses appends for 8.5 s | Partly fixed |
| [1089](1089-eight-months-of-stripes.md) | Enough months of stripes take every voter past its memory | Open |
| [1090](1090-twins-nuls-and-inodes.md) | Twins, a NUL in a string, and a damaged inode | Fixed |
| [1100](1100-a-root-token-of-ones-own.md) | Whoever has one peer's file can read, add rows and run `recover` | Partly fixed |
| [1101](1101-revoked-token-after-recover.md) | `recover` brings a revoked token back | Fixed |
| [1102](1102-token-sent-to-a-revoked-peer.md) | Commands sent an administrator's token to a revoked peer | Fixed |
| [1103](1103-labels-outlast-their-rows.md) | Common strings are on every disk, and outlast their rows | Open |
| [1104](1104-raw-records-past-the-guard.md) | A cast or `+ 0` gets raw records past the guard | Partly fixed |
| [1105](1105-smaller-holes.md) | Smaller holes | Partly fixed |
| [1110](1110-functions-of-version-1.md) | Six functions of version 1 are gone, and its views that use them do not open | Fixed |
| [1111](1111-expired-rows-not-told.md) | Senders were not told that their rows had expired | Fixed |
| [1112](1112-parquet-during-a-stop.md) | A stopping peer called a sound Parquet file damaged | Fixed |
| [1113](1113-added-column-before-a-replacement.md) | A look-up table's added column did not exist at snapshots from before a replacement | Fixed |
| [1114](1114-retried-insert-of-a-changed-source.md) | The retry of a stored `INSERT` got an error once its source had changed | Fixed |
| [1115](1115-lost-range-left-out.md) | A lost range in the middle of a table could not be left out | Fixed |
| [1116](1116-sound-changes-refused-as-late.md) | Sound changes were refused as late | Fixed |
| [1117](1117-offered-statements-refused.md) | Statements that the documents offer are refused | Fixed |
| [1118](1118-chart-without-the-highest-series.md) | The console's chart left out the highest series | Fixed |
| [1119](1119-totals-after-another-listener.md) | Totals were given up if a listener was added | Fixed |
| [1120](1120-lesser-faults.md) | Things that grow, unfair refusals, and holds that never end | Partly fixed |
| [1121](1121-documents-that-disagree.md) | The documents contradict each other | Fixed |
| [1130](1130-planted-bugs-taken-out.md) | Two planted bugs that lose rows had been taken out | Fixed |
| [1131](1131-loosened-tests.md) | Tests were made looser after they had failed | Partly fixed |
| [1132](1132-unsteady-tests.md) | Tests fail now and then, or skip themselves | Partly fixed |
| [1133](1133-unchecked-promises.md) | Many promises have no check on real processes | Partly fixed |
| [1200](1200-append-judged-by-a-renamed-table.md) | An append to a new table was acknowledged by a renamed one | Fixed |
| [1201](1201-negative-zero-by-ranges.md) | Ranges turn a look-up table's `-0` into `0` | Fixed |
| [1202](1202-trash-ages-without-a-quorum.md) | The trash aged while there was no quorum | Fixed |
| [1203](1203-good-rows-dropped-as-expired.md) | `load` dropped good rows, called them expired, and succeeded | Fixed |
| [1204](1204-false-stale-sequence.md) | A peer that had missed a change of a table gave a false `stale_sequence` | Fixed |
| [1205](1205-resume-overwrites-bad-rows.md) | `load --resume --bad-rows FILE` overwrote a file that was not its own | Fixed |
| [1206](1206-closed-rows-counted-as-stored.md) | A resumed load counted rows as stored that it had set aside for their times | Fixed |
| [1207](1207-retry-whose-ignored-key-is-a-column.md) | With `ignore=*`, a retry got `stale_sequence` once its ignored key was a column | Fixed |
| [1208](1208-float4-in-text.md) | A `float4` parameter in text is read as a double | Fixed |
| [1209](1209-inserted-nanoseconds.md) | `INSERT` rounds digits below the microsecond, and an append drops them | Fixed |
| [1210](1210-load-across-a-restore.md) | A load that outlasts a restore skips the rows that were rolled back | Fixed |
| [1211](1211-restore-reuses-numbers.md) | After a restore, a snapshot has another answer, and a table's id names another table | Fixed |
| [1212](1212-hold-outlasts-the-trash.md) | A table that was in the trash at `RESUME EXPIRY` kept its hold | Fixed |
| [1213](1213-lost-given-up-rows-uncounted.md) | Given-up rows on fewer than ten disks were counted nowhere | Fixed |
| [1214](1214-late-row-keeps-aged-ones.md) | One late row keeps full disks from purging its table's aged rows | Open |
| [1215](1215-four-slow-machines.md) | Four slow machines of several peers stop all appends | Fixed |
| [1216](1216-stand-in-past-its-memory.md) | A stand-in for long strings can pass its memory | Fixed |
| [1217](1217-unlisted-holder-out-of-reach.md) | `remove` let a running holder of given-up rows go, at a peer that did not know its address | Fixed |
| [1218](1218-a-slow-machine-sets-the-p99.md) | A peer that is short of CPU slows every scan | Limit |
| [1219](1219-first-attempt-restored.md) | An unanswered attempt is restored though its retry was kept | Fixed |
| [1260](1260-drain-during-a-search.md) | `drain` and `remove` let a peer go with given-up rows that the search has not found | Fixed |
| [1261](1261-half-cut-members.md) | With four of 20 peers half cut off, sound peers refuse appends again and again | Fixed |
| [1262](1262-stripe-lost-in-the-simulation.md) | The simulation lost a stripe to four destroyed disks | Fixed |
| [1263](1263-one-stripe-never-expires.md) | One unsealed stripe outlasted its retention in the simulation | Fixed |
| [1300](1300-trial-restore-ends-the-cluster.md) | A trial of a backup on other machines ends the real peers | Partly fixed |
| [1301](1301-spent-invitation-after-recover.md) | A spent invitation works again after `recover` | Fixed |
| [1320](1320-second-recover-forgets-a-producer.md) | A second `recover` forgot a whole producer | Fixed |
| [1321](1321-no-hold-in-the-trash.md) | `recover` put no hold on the retention of a table in the trash | Fixed |
| [1322](1322-search-of-a-short-cell.md) | `PURGE TRASH` ended the search of a cell that lacked one peer | Fixed |
| [1323](1323-unlisted-holders-removed.md) | `remove` let go of unlisted peers that had the only given-up rows | Fixed |
| [1324](1324-finds-on-draining-peers.md) | Given-up rows on peers that were being drained never reached the trash | Fixed |
| [1340](1340-files-of-refused-appends.md) | Each refused append left a file on five members | Fixed |
| [1341](1341-retry-while-commits-are-slow.md) | The retry of a stored append gets `too_few_peers` while commits are slow | Fixed |
| [1342](1342-leader-and-feeders-stutter.md) | Appends get `no_quorum` while the leader and a cell's feeders stutter | Fixed |
| [1360](1360-insert-stored-despite-57p03.md) | An `INSERT` that gets 57P03 is stored, and the guide says to try again | Fixed |
| [1361](1361-digits-of-a-float4.md) | Casts of a `float4` parameter show the digits of a double | Fixed |
| [1362](1362-views-of-version-1-round.md) | Views of version 1 round their operands to 15 digits | Fixed |
| [1380](1380-wide-decimals-guessed.md) | `load --create` made a decimal column that could not hold its file's values | Fixed |
| [1400](1400-late-voter-of-an-undone-recovery.md) | One voter from an undone `recover` overthrows the restored catalog | Limit |
| [1401](1401-old-machine-of-a-moved-peer.md) | The old machine of a moved peer takes its place again | Fixed |
| [1402](1402-a-spare-set-aside.md) | A spare that is set aside uncovers the file that it stood for | Fixed |
| [1403](1403-drain-before-the-alarm.md) | A drain ends though its peer has pieces of a forgotten commit | Fixed |
| [1404](1404-forgotten-rows-that-a-search-missed.md) | A search misses some of the rows that five voters forgot | Fixed |
| [1421](1421-a-restore-revives-invitations.md) | A restore brought spent invitations back | Fixed |
| [1440](1440-given-up-rows-on-drained-peers.md) | Given-up rows never reached the trash if five holders counted as drained | Fixed |
| [1441](1441-ticket-from-before-a-recovery.md) | A ticket from before `recover` got `no_quorum` for ever | Fixed |
| [1442](1442-given-up-rows-in-another-cell.md) | Given-up rows never reached the trash if five holders had changed cells | Fixed |
| [1460](1460-every-statement-waited-for-clocks.md) | A statement that does not read the time can fail for it | Fixed |
| [1461](1461-now-after-a-pause.md) | `now()` is behind after a pause that stops a machine's clocks | Fixed |
| [1462](1462-zeros-among-ties.md) | Ranges change which zeros an answer has | Fixed |
| [1463](1463-deep-brackets.md) | An expression 25 deep is `too_large` | Fixed |
| [1464](1464-idle-session-at-a-stop.md) | An idle session gets no 57P01 when its peer stops | Fixed |
| [1465](1465-a-copy-overwrote-an-only-fragment.md) | After `recover`, repair overwrites the only copy of a slot | Fixed |
| [1480](1480-files-misread.md) | `load` misread three kinds of CSV, and succeeded | Fixed |
| [1481](1481-follows-across-a-recovery.md) | An append with `follows` was stored behind the gap of a recovery | Fixed |
| [1520](1520-parameters-cast-to-real.md) | A parameter that is cast to `REAL` shows digits that it lacks | Fixed |
| [1521](1521-script-with-a-byte-order-mark.md) | `shardcount sql` refuses a script that begins with a byte order mark | Fixed |
| [1540](1540-templates-take-no-number.md) | Two listeners both counted an IPFIX exporter that began with its templates | Fixed |
| [1541](1541-ended-flows-during-a-trial.md) | A listener on trial counted part of an ended flow twice | Fixed |
| [1542](1542-second-header-with-other-columns.md) | Rows under a second header went into the wrong column | Limit |
| [1543](1543-title-with-commas.md) | `load --create` takes a title with commas for the header | Fixed |
| [1544](1544-missed-on-another-port.md) | Records that came from another port were counted as missed | Fixed |
| [1560](1560-a-drain-that-does-not-say-why.md) | A drain waits for ever, and gives a wrong reason | Fixed |
| [1561](1561-appends-outrun-the-seals.md) | Appends outrun the seals, and the members' memory grows | Fixed |
| [1580](1580-restored-table-lacks-rows.md) | After the alarm for lost commits, a restored table lacks rows that the trash listed | Fixed |
| [1581](1581-search-before-the-ids-were-reserved.md) | After an early alarm, forgotten rows miss the trash or come twice | Fixed |
| [1582](1582-append-cut-short-by-the-alarm.md) | An append that the alarm cut short is in its table and among the given-up rows | Fixed |
| [1583](1583-purged-rows-return-after-the-alarm.md) | Purged rows return to the trash after the alarm for lost commits | Fixed |
| [1590](1590-retried-insert-counts-no-expired-rows.md) | The retry of an `INSERT` said that none of its rows had expired | Fixed |
| [1591](1591-unanswered-retry-restored.md) | An acknowledged append was restored beside its unanswered retry | Fixed |
| [1592](1592-numbers-of-an-undone-recovery.md) | After a restore that undoes a `recover`, numbers fell, and were used again | Limit |
| [1593](1593-late-row-purged-by-full-disks.md) | Full disks purged a row that had just arrived already expired | Fixed |
| [1600](1600-a-failed-append-given-up.md) | An append that a blackout cut short is listed among an earlier recovery's rows | Fixed |
| [1601](1601-never-repaired-after-the-alarm.md) | After the alarm for lost commits, a live table's stripe is never repaired | Fixed |
| [1602](1602-seeds-that-do-not-finish.md) | Some simulated clusters do not finish their work | Fixed |
| [1603](1603-resumed-after-a-replacement.md) | A load that was resumed after a replacement claimed rows that the table lacked | Fixed |
| [1604](1604-late-insert.md) | An `INSERT` that was over a minute late went into the next table of its name | Fixed |
| [1605](1605-late-for-its-own-draft.md) | A connection was refused as late for its own draft or replacement | Fixed |
| [1606](1606-producer-taken-through-a-draft.md) | A draft let one token take over another's producer | Fixed |
| [1607](1607-late-row-during-a-hold.md) | Full disks purged a row that had arrived past its retention while expiry was held | Fixed |
| [1608](1608-forgotten-under-version-2.md) | A given-up append was not restored if version 2 had forgotten its producer | Limit |
| [1609](1609-refused-before-its-detour.md) | An append was refused while its detour was still on its way | Fixed |
| [1610](1610-sole-voter-outruns-its-check.md) | The sole voter of an undone `recover` outran its check, and the restored cluster lost rows | Fixed |
| [1620](1620-too-large-beside-other-queries.md) | A query that others crowded out was told `too_large` | Fixed |
| [1630](1630-a-tail-deleted-before-its-copy.md) | A former member deleted given-up rows that it had yet to copy | Fixed |
| [1631](1631-purged-stripes-count-as-unreadable.md) | After `recover`, purged stripes counted as unreadable while the search went on | Fixed |
| [1632](1632-a-jump-counted-twice.md) | Two failure detectors counted one jump of the clocks twice | Fixed |
| [1633](1633-a-tail-in-pieces-loses-its-stripe.md) | A former member deleted the fragment that its given-up pieces had to be joined to | Fixed |
| [1640](1640-last-report-overtakes-the-first.md) | A running total was counted twice if a flow's last report overtook its first | Fixed |
| [1641](1641-a-small-share-of-the-datagrams.md) | Two listeners both count running totals if the first keeps a small share | Fixed |
| [1642](1642-templates-end-a-silence.md) | A listener that heard only templates counted what another had counted | Fixed |
| [1643](1643-records-overtake-templates.md) | Records that overtook repeated templates cost a report of every flow | Fixed |
| [1644](1644-second-headers-set-aside.md) | `load --bad-rows` set aside some second headers of the table's own columns | Fixed |
| [1645](1645-a-restart-ends-a-trial.md) | A listener that restarted early in an exporter's life counted what another had counted | Fixed |
| [1646](1646-a-balancer-and-several-ports.md) | Two listeners both counted an exporter that sends from several ports | Fixed |
| [1647](1647-a-rate-that-follows-at-once.md) | Some first flows stayed unsampled though their rate followed at once | Fixed |
| [1650](1650-hold-ended-by-a-step-back.md) | A small step back ended a clock hold, if `init` had run on a clock that was ahead | Fixed |
| [1651](1651-drain-advises-a-purge-in-vain.md) | A drain advised a purge that emptied the trash and did not end the wait | Fixed |
| [1652](1652-purged-tail-returns.md) | Given-up rows that were purged came back at the next alarm | Fixed |
| [1653](1653-refused-before-the-activation.md) | Before an upgrade is activated, refused appends are among the given-up rows | Limit |
| [1654](1654-later-blackouts-after-the-alarm.md) | For a day after the alarm, each blackout added its unanswered appends to the given-up rows | Fixed |
| [1655](1655-restored-rows-expire-before-finalize.md) | An old snapshot of a restored table lost rows that expired before the upgrade was final | Fixed |
| [1660](1660-hold-after-the-clocks-return.md) | In one simulated run, expiry was still held after the clocks had returned | Fixed |
| [1661](1661-false-alarms-of-the-promise-check.md) | Two scenarios of the promise check could fail though the promises held | Fixed |
| [1662](1662-no-quorum-on-slow-disks.md) | A change got `no_quorum` though the catalog was only slow | Fixed |
| [1700](1700-firewall-counted-twice.md) | A Cisco ASA's traffic was counted twice | Fixed |
| [1701](1701-replies-lost.md) | Replies were lost, or given to the wrong end | Fixed |
| [1702](1702-a-zero-hides-a-value.md) | A zero in one field hid the value in its alternative | Fixed |
| [1703](1703-microseconds-of-pmacct.md) | With pmacct's microseconds, flows got the time of their export | Fixed |
| [1704](1704-a-new-listener-after-an-upgrade.md) | A listener that is new after an upgrade counts older flows again | Fixed |
| [1705](1705-counts-without-a-column.md) | After an upgrade, the counts of unsampled exporters were lost | Fixed |
| [1706](1706-a-listener-misses-a-revert.md) | A listener that had missed a revert counted flows again | Fixed |
| [1707](1707-totals-under-an-old-leader.md) | During an upgrade from version 3, totals are lost until a new binary leads | Fixed |
| [1708](1708-a-rate-outlasts-two-restarts.md) | A rate from before an exporter's restart was used after the listener's | Fixed |
| [1709](1709-a-total-of-four-bytes-wraps.md) | A total of four bytes counted too little once it had wrapped | Fixed |
| [1710](1710-a-zero-of-another-meaning.md) | A zero hid a count of another meaning, and no column kept it | Fixed |
| [1711](1711-a-count-without-its-meaning.md) | A second listener stored counts without their meaning | Fixed |
| [1725](1725-a-recovery-that-worked-was-said-to-have-failed.md) | On slow machines, a `recover` that had worked said that the catalog did not start | Fixed |
| [1745](1745-kept-apart-while-the-writer-was-off.md) | An acknowledged append became uncertain for good, though its writer had a receipt | Fixed |
| [1746](1746-answer-without-a-receipt.md) | A writer with a slow or failing disk answered before any peer had a receipt | Fixed |
| [1747](1747-sealed-uncertain-rows-given-up.md) | A second recovery called sealed uncertain rows given up | Fixed |
| [1765](1765-drain-beside-a-dead-voter.md) | After a blackout, a drain waits beside a dead voter | Open |
| [1766](1766-uncertain-twice-from-two-cells.md) | Two cells can each set apart an attempt of one append | Fixed |
| [1780](1780-restore-on-a-later-directory.md) | `restore` takes a directory that was not put back for a copy | Fixed |
| [1785](1785-numbers-given-twice-after-a-restore.md) | After `restore`, some abandoned snapshots had a second answer | Fixed |
| [1805](1805-a-late-draft-deleted-rows.md) | A late order for a draft deleted the rows of the present one | Fixed |
| [1806](1806-texts-that-a-late-request-ends.md) | The text of a view that a late request has ended was kept only for a while | Fixed |
| [1807](1807-producers-of-forgotten-names.md) | The producers of dropped tables could fill their room for good | Fixed |
| [1808](1808-bench-after-a-drop.md) | `bench` could not load a cluster whose tables of an earlier run had been dropped | Fixed |
| [1820](1820-many-templates.md) | Open vSwitch lost all its IPFIX flows | Fixed |
| [1821](1821-bytes-after-sflow-samples.md) | Padding after the last sFlow sample dropped the whole datagram | Fixed |
| [1822](1822-every-switch-is-loopback.md) | Switches that sent to their own peers were all stored as 127.0.0.1 | Fixed |
| [1823](1823-a-zone-that-is-a-number.md) | Syslog's zone was stored as the host if it was only a number | Fixed |
| [1824](1824-quotes-between-tabs.md) | In tab-separated text, a quote swallowed rows | Fixed |
| [1825](1825-partitioned-files.md) | Partitioned files lost a column | Fixed |
| [1826](1826-joined-header-of-unknown-names.md) | A joined header of unknown names was set aside | Fixed |
| [1827](1827-resumed-with-another-quoting.md) | A load that was resumed with another quoting read its file in two ways | Fixed |
| [1828](1828-empty-strings-of-copy.md) | COPY's empty strings became NULL, and its files of one column kept their escapes | Fixed |
| [1829](1829-partitions-behind-links.md) | A partition behind a symbolic link lost its column | Fixed |
| [1830](1830-buckets-that-are-never-neighbours.md) | A chart joined buckets that were never neighbours | Fixed |
| [1831](1831-the-console-in-daily-use.md) | The console shut its user out in an outage, drew a key, and hid mistakes and digits | Fixed |
| [1832](1832-the-middle-of-a-quoted-value.md) | Lines within a quoted value were stored as rows | Fixed |
| [1840](1840-instants-sent-as-local-times.md) | Instants shifted by the client's offset | Fixed |
| [1841](1841-flush-before-sync.md) | pg8000 could not run an `INSERT` with a parameter | Fixed |
| [1842](1842-spellings-of-utc.md) | Sequelize could not connect | Fixed |
| [1843](1843-one-text-two-times.md) | One text was two times | Fixed |
| [1844](1844-retried-insert-across-an-upgrade.md) | A retried `INSERT` was taken for another during an upgrade | Fixed |
| [1845](1845-described-name-of-a-table.md) | SQLAlchemy could not reflect a table through pg8000 | Fixed |
| [1846](1846-view-in-utc-read-elsewhere.md) | A view's times shifted for a reader outside UTC | Fixed |
| [1860](1860-a-double-click-stores-rows-twice.md) | A double click in the console stored an INSERT's rows twice | Fixed |
| [1861](1861-a-frozen-page-shows-a-healthy-cluster.md) | The cluster page of a frozen peer showed a healthy cluster | Fixed |
| [1862](1862-a-chart-draws-through-an-outage.md) | A chart drew traffic through hours that had no rows | Fixed |
| [1863](1863-billing-without-idle-intervals.md) | The billing examples left out idle intervals | Fixed |
| [1930](1930-a-wrap-that-no-report-shows.md) | A wrap that no report shows | Limit |
| [1931](1931-reports-that-a-listener-does-not-find.md) | A listener does not find every report that the cluster got | Fixed |
| [1932](1932-wraps-that-only-the-table-showed.md) | A flow lacked the wraps that only its table's rows showed | Fixed |
| [2280](2280-wraps-added-to-copies.md) | Wraps were added to copies of rows, and could be added twice | Fixed |
| [2281](2281-flows-that-share-a-key.md) | Flows that shared a key with thousands of others never got their wraps | Fixed |
| [2282](2282-packets-that-wrap-to-a-few.md) | A flow whose packets wrapped to a few was never corrected | Fixed |
| [2283](2283-wraps-added-to-columns-of-ones-own.md) | Wraps were added to a count that `fields` had replaced | Fixed |
| [2284](2284-a-spool-that-comes-back.md) | A spool that came back after a run on an empty disk passed for stored | Fixed |
| [2285](2285-counts-between-a-commit-and-a-crash.md) | A crash after a commit lost the batch's counts for a companion | Fixed |
| [2286](2286-a-clean-stop-with-a-spool.md) | A peer stopped with status 0 while its spool had an earlier run's records | Fixed |
| [2287](2287-totals-of-a-run-that-was-cut-off.md) | A run that was cut off from its start lost the counts of all final totals | Fixed |
| [2288](2288-a-peer-removed-with-its-spool.md) | `drain` and `remove` called a peer done while records waited in its spool | Fixed |
| [2289](2289-a-spool-after-a-run-on-an-older-copy.md) | A spool is lost if its peer has run on an older copy of the disk meanwhile | Fixed |
| [2050](2050-a-round-hangs-on-its-relay.md) | A round waited 7 s for a relay with five dead links | Fixed |
| [2100](2100-power-cut-before-a-restores-leap.md) | A power cut before a restore's leap gave one snapshot a second answer | Fixed |
| [2101](2101-pieces-dropped-while-the-last-receipt-was-off.md) | Pieces were dropped while the only disk with their receipt was off | Fixed |
| [2102](2102-a-companion-outlived-its-table-unnoticed.md) | A companion outlived its table's rows unnoticed | Fixed |
| [2160](2160-copy-guessed-at-its-lines.md) | COPY left out some lines without a word, and refused some sound rows | Fixed |
| [2161](2161-formulas-in-a-download.md) | The console's download let a log's text become a formula | Fixed |
| [2140](2140-large-stripes-took-a-peer-past-its-memory.md) | Large stripes took a peer past its memory | Fixed |
| [2120](2120-mirrors-keep-their-room-from-a-query.md) | Mirrors kept their room from a query, which was refused | Fixed |
| [2141](2141-wide-tables-sealed-together.md) | Wide tables that were sealed together took a peer past its memory | Fixed |
| [2180](2180-each-seal-waited-for-later-receipts.md) | Each seal waited for a sync of later receipts | Fixed |
| [2220](2220-parked-replies-counted-twice.md) | Parked replies were counted twice after a rollup proved unreadable | Fixed |
| [2560](2560-a-definition-on-one-line.md) | The shell printed a table's definition on one line | Fixed |
| [2320](2320-lost-stripes-blocked-other-tables.md) | One table's lost stripes kept another table's sound ones from being repaired | Fixed |
| [2321](2321-lost-stripes-before-sound-ones.md) | Many lost stripes keep the older ones of their group from moving | Limit |
| [2322](2322-former-voters-crowd-the-voters.md) | After a blackout every former voter surveyed the voters once a second | Fixed |
| [2300](2300-kept-patterns-held-megabytes.md) | The patterns that a thread kept held megabytes | Fixed |
| [2440](2440-ushers-added-a-round-trip.md) | With a little lag, every query waited a round trip for the ushers | Fixed |
| [2441](2441-a-heavy-bucket-was-copied-four-times.md) | A lead held a heavy bucket's strings four times | Fixed |
| [2400](2400-counts-kept-on-two-copies-of-a-disk.md) | Counts for a companion are stored twice if two copies of a disk have each kept them | Fixed |
| [2420](2420-the-post-kept-a-narrow-link-full.md) | The post kept a narrow link full | Fixed |
| [2580](2580-a-copy-that-lacks-a-spool-file.md) | Spooled records were lost after a run on a copy of the disk that lacked their file | Fixed |
| [2581](2581-counts-of-a-series-without-a-note.md) | A copy of a disk that had a batch's counts without its rows doubled the counts | Fixed |
| [2600](2600-what-a-flawed-copy-of-a-spool-costs.md) | A sound copy does not bring back a spool file's damaged middle | Fixed |
| [2620](2620-running-query-is-refused.md) | On starved cores, a long query is ended halfway with `overloaded` | Fixed |
| [3001](3001-recover-takes-the-abandoned-log.md) | After a restore, `recover` goes on from the abandoned log | Fixed |
| [3002](3002-the-cut-of-an-undone-recover.md) | One peer's note of an undone `recover` binds a later one | Fixed |
| [3003](3003-a-purge-took-given-up-rows.md) | `PURGE TRASH` deleted given-up rows while the search or the alarm was open | Fixed |
| [3004](3004-backups-without-the-peers-files.md) | A backup could not be restored once five machines had been replaced | Fixed |
| [3005](3005-a-restored-catalog-goes-back.md) | Soon after a restore, one old disk takes the catalog back to the backup | Fixed |
| [3006](3006-a-trial-takes-in-a-real-peer.md) | A trial of a backup takes in a real peer with a new disk | Fixed |
| [3007](3007-an-undated-first-retention.md) | An undated first retention deleted rows for good | Fixed |
| [3008](3008-the-trash-was-understated.md) | Status listed 0 rows in the trash, and the purge deleted 78,000 | Fixed |
| [3009](3009-status-hid-the-alarm.md) | Lost commits raised no alarm, or one that most peers did not show | Partly fixed |
| [3010](3010-index-of-a-data-frame.md) | A data frame's evenly spaced index was stored as NULL | Fixed |
| [3011](3011-a-row-taken-for-a-header.md) | `load` took a row for a header, and dropped it | Fixed |
| [3012](3012-an-acknowledged-append-called-uncertain.md) | One emptied disk makes an acknowledged append uncertain | Fixed |
| [3013](3013-leads-in-the-store-and-the-search.md) | Five ways to lose rows that were only read | Partly fixed |
| [3014](3014-rsyslog-dropped-a-long-file.md) | The recipe for rsyslog dropped a third of a long file | Fixed |
| [3015](3015-all-listeners-stopped.md) | Stopping all peers lost the records of the last listeners | Fixed |
| [3016](3016-unknown-reasons-for-an-end.md) | A total with an unknown reason for its end never counted, and was called no loss | Fixed |
| [3017](3017-a-small-queue.md) | A listener's queue was smaller than the manual said, and a stop in a cut lost it | Fixed |
| [3020](3020-instant-beside-date-bin.md) | A time that is sent as a parameter loses its offset beside `date_bin`, `age`, `date` and `date_trunc` | Fixed |
| [3021](3021-series-of-parameters.md) | Filling gaps with `generate_series($1, $2, ...)` gives other hours | Fixed |
| [3022](3022-range-frames-of-null-keys.md) | A `RANGE` frame that ends at `n PRECEDING` is wrong for NULL keys beyond 8,192 rows | Fixed |
| [3023](3023-console-stores-twice.md) | The console stores rows twice after two presses of the key, or after a lost reply | Fixed |
| [3024](3024-files-stored-with-other-values.md) | Files were confirmed, and stored with other values | Fixed |
| [3025](3025-sums-of-flows.md) | Flows' sums were wrong, and no loss was counted | Partly fixed |
| [3026](3026-softflowd-without-an-active-timeout.md) | The manual's softflowd put a long stream into one interval | Fixed |
| [3027](3027-a-refused-append-comes-back.md) | A refused append comes back as uncertain after `recover` | Fixed |
| [3028](3028-requests-at-a-paused-peer.md) | Requests that waited at a paused peer undid later ones | Partly fixed |
| [3029](3029-texts-that-lose-their-zone.md) | Texts that the cluster writes lose their zone, and a local time is shown with a `Z` | Fixed |
| [3030](3030-syslog-cut-or-misdated.md) | A first long syslog message became 301 rows, and `-12 dBm` was read as a zone | Fixed |
| [3031](3031-zeros-and-unused-bits.md) | Flows got wrong times, addresses and flags from zeros and unused bits | Fixed |
| [3032](3032-describing-a-fetch.md) | Describing a `FETCH` takes rows off its cursor, and Power BI's query for types gets no rows | Fixed |
| [3033](3033-chart-swaps-key-and-measure.md) | The console's chart swaps key and measure, or draws a line through empty hours | Fixed |
| [3034](3034-leads-in-a-second-recovery.md) | Three wrong answers that were only read | Partly fixed |
| [3040](3040-start-with-many-tables.md) | With 1,000 tables and a day of stripes, starting peers freeze | Fixed |
| [3041](3041-blackout-while-producers-retry.md) | After a blackout, a crowd stays down until its producers stop | Fixed |
| [3042](3042-spelled-out-zone.md) | One query in a spelled-out time zone freezes the relays | Fixed |
| [3043](3043-quantile-of-shared-strings.md) | A quantile of strings takes a peer to 3.7 GiB, and its I/O thread panics | Fixed |
| [3044](3044-moves-without-a-bound.md) | Moves had no bound, so a region's outage filled the voters | Fixed |
| [3045](3045-one-large-append.md) | One large append makes grouped queries fail for as long as its rows are kept | Fixed |
| [3046](3046-half-cut-members.md) | Members that are half cut off stall a query for seconds | Partly fixed |
| [3047](3047-lone-top-k-past-the-memory.md) | One top-k of 24 million keys takes peers past `memory_mib` | Fixed |
| [3048](3048-small-answers-called-too-large.md) | Small answers get `too_large` | Fixed |
| [3049](3049-first-pieces-at-slow-disks.md) | Large appends at slow disks get `too_few_peers` with all peers up | Fixed |
| [3050](3050-a-zone-was-called-spare.md) | Status said that a zone could be lost while a peer elsewhere was down | Fixed |
| [3051](3051-a-drain-that-recover-gave-up.md) | A failure detector carries on a drain that `recover` gave up | Fixed |
| [3052](3052-founding-put-off.md) | A founding with a machine missing can be put off for ever | Fixed |
| [3060](3060-the-token-on-every-machine.md) | `host` left the administrator's token on every machine | Fixed |
| [3061](3061-revoked-tokens-come-back.md) | `restore` and `recover` can bring revoked tokens back | Limit |
| [3070](3070-a-table-without-its-defaults.md) | A `CREATE TABLE` that timed out left a table without its default rollups | Fixed |
| [3071](3071-needless-unavailable-ranges.md) | A query gets `range_unavailable` for rows that it does not need | Fixed |
| [3072](3072-rollups-that-are-abandoned.md) | Rollups are abandoned or useless | Fixed |
| [3073](3073-refused-parameters-and-an-empty-file.md) | Parameters that PostgreSQL takes are refused, and so is fastparquet's empty file | Fixed |
| [3074](3074-undrop-ends-a-versions-snapshots.md) | `UNDROP` of a look-up table's former version ends its old snapshots | Open |
| [3075](3075-panics-on-a-closed-pipe.md) | Commands panicked on a closed pipe | Fixed |
| [3076](3076-the-manual-contradicts-itself.md) | The manual contradicted itself or the product | Fixed |
| [3077](3077-narrowed-promises.md) | Promises were narrowed, and tests loosened, after failing runs | Partly fixed |
| [3080](3080-failures-without-their-assertions.md) | CI's summary did not say which assertion failed | Fixed |
| [3081](3081-upgrades-that-ci-skips.md) | CI skipped the tests of upgrades one by one, and a cut spared some open connections | Fixed |
| [3082](3082-parts-of-the-promise-check-fail.md) | Five parts of the promise check failed, and `stolen-peer` tested no revocation | Fixed |
| [3200](3200-hedges-fill-a-nearly-full-disk.md) | Near a full disk, hedges can get a query `too_large` | Partly fixed |
| [3201](3201-views-without-a-gate.md) | A view could name version 5's system functions before that was final | Fixed |
| [3202](3202-small-faults-of-the-upgrade.md) | Small faults while versions 4 and 5 run together | Open |
| [3203](3203-a-wrap-before-the-upgrade.md) | A flow that wrapped before version 5 was active counts 4 GiB too little | Fixed |
| [3204](3204-purged-stripes-that-await-a-search.md) | After `recover`, purged stripes kept mirrors and moves pending | Fixed |
| [3220](3220-an-abandoned-roster-stops-a-restore.md) | An abandoned list of voters can stop a restore | Fixed |
| [3280](3280-a-table-that-the-set-up-never-made.md) | The manual sent sFlow to a table that it never made | Fixed |
| [3281](3281-create-dropped-a-files-zone.md) | `load --create` made a `TIMESTAMP` of a file's instants | Fixed |
| [3282](3282-fastparquets-empty-file.md) | fastparquet's file without rows ended a load | Fixed |
| [3283](3283-a-spool-that-was-not-read-yet.md) | `remove` let a peer go whose spool it could not read yet | Fixed |
| [3284](3284-the-keepers-of-a-spools-key.md) | A spool's key was lost with the peers that kept it | Fixed |
| [3285](3285-spooled-records-kept-a-wrong-clock.md) | Spooled records kept a wrong clock's time, though their peer had reached the cluster | Fixed |
| [3286](3286-added-values-that-did-not-fit.md) | A listener's `columns` and `fields` rounded decimals, and stored times past the year 9999 | Fixed |
| [3287](3287-copy-from-changed-values.md) | `COPY FROM` dropped a first U+FEFF, and misread spaces between values | Fixed |
| [3288](3288-read-errors-deleted-a-spool-file.md) | Ten seconds of read errors deleted a sound file of the spool | Fixed |
| [3289](3289-a-crash-soon-after-a-start.md) | A crash soon after a start lost flows that were 3.5 s old | Fixed |
| [3300](3300-a-field-in-place-of-the-start.md) | A flow got no wraps if a listener's `fields` replaced `started` | Fixed |
| [3301](3301-a-period-that-waits.md) | Status let a bill go ahead while records of its period were in a spool | Fixed |
| [3302](3302-a-companion-across-a-recovery.md) | After `recover`, a companion had some counts twice and lacked others | Fixed |
| [3303](3303-periods-versions-and-nulls.md) | `load` stored other values for periods, versions, and NULLs under a folder | Fixed |
| [3304](3304-ports-that-closed-early.md) | A stopping peer closed its ports for UDP 15 seconds before it ended | Fixed |
| [3305](3305-a-sorted-frames-index.md) | A data frame that pyarrow has sorted gets ids from its old index | Open |
| [3320](3320-reissue-took-port-0.md) | `reissue` took port 0 and unknown ids | Fixed |
| [3321](3321-a-later-list-of-voters-without-a-log.md) | A restored cluster did not start beside a later list of voters | Fixed |
| [3360](3360-date-of-a-parameter-that-was-not-described.md) | `date($1)` gives another day with JDBC, outside UTC | Fixed |
| [3361](3361-padded-char-parameter.md) | A parameter of type `char` keeps its padding | Fixed |
| [3362](3362-root-filled-by-its-own-tasks.md) | A query with large states over millions of keys can be refused for memory | Open |
| [3400](3400-power-cut-after-a-restore.md) | A power cut soon after a restore lost the restored rows, and later ones | Fixed |
| [3401](3401-an-abstention-named-the-leader.md) | Upgrading one voter of a cluster that version 4 had restored stopped all commits | Fixed |
| [3402](3402-the-lead-went-to-a-dead-voter.md) | Among full voters, the lead was handed to a dead one for ever | Fixed |
| [3403](3403-full-peers-passed-fragments-round.md) | A full cell with spares copied its fragments round for ever | Fixed |
| [3404](3404-default-rollups-after-an-undrop.md) | After `UNDROP`, a repeated `CREATE TABLE IF NOT EXISTS` brought back dropped default rollups | Fixed |
| [3405](3405-a-lost-recovery-in-a-restored-cluster.md) | In a restored cluster, `recover` preferred the log of a lost recovery to a later one's | Fixed |
| [3406](3406-spares-that-were-once-full.md) | A peer that was once full relieves no other, though it has room again | Open |
