# Version 4 against its promises

One who had written none of the code listed what the brief and the documents promise, and checked clients' records against that while real peers failed under load.
The binary was that of 889908aa, and the seed 741207. **No answer was wrong or stale, and no acknowledged row was lost.**
The check was [run again](#the-final-run) after the last fixes.

112 of the check's 228 parts ran, in 120 runs. 110 runs passed, and [ten failed](#every-failure). `unread-rot` kept its seed of 604369.

| | |
| --- | ---: |
| answers judged | 176,078 |
| answers not judged, for too many appends in doubt | 101 |
| appends acknowledged | 79,825 |
| appends refused, none of which appeared | 4,554 |
| appends in doubt | 2,549 |
| faults | 1,596 |

The runs had about five cores of a machine whose load average was 200 to 1,100. So they took up to five times as long as usual, and say nothing of speed.

## The promises, and what checked each

[The full list](../tools/promises/PROMISES.md) had 242 promises. Numbers 243 to 257 are new, for what version 4 adds. Every scenario checks the first row. New scenarios are in bold.

| promise | what ran |
| --- | --- |
| durable, exact, bounded, fresh, atomic, final refusals, safe retries, old snapshots, added columns, typed errors | every scenario |
| never partial | `nine`, `five-wiped`, `audit:five-lost`, **`mirrored:nine`** |
| available | `splits`, `frayed`, `drags`, `cuts`, `cells`, `wide-cell`, `wide-keys`, `postmen`, `faults-within-scans` |
| the same under gray failures: lost large packets, a dead path, forgotten connections, flapping, 5% loss, half of the links, stutter, a starved core, wide-area delays | **`gray-links`, `gray-peers`, `gray-in-cells`, `gray-wide-cell`** |
| mirrors change no answer, and are never needed | **`spoiled-mirrors`** (missing, cut, flipped and stale, at all peers at once), **`mirrored:*`, `unmirrored:*`** |
| a listener's records outlast an outage | **`spools`** (power cuts on ext4, four lost disks, an older copy), `listener-and-load`, `stopped-listeners`, `restarted-listeners`, `senders` |
| `COPY FROM` is atomic | **`copies-in`** |
| a purge or an expiry takes only its own rows, during a repair too | **`deletions-during-repair`, `deletions-among-volumes`**, `namesakes`, `reset-retention`, `freed-room` |
| nothing is deleted at once, or by a request without a date or a wrong clock | `slips`, `full-trash`, `time-server`, `late-*` |
| stored answers, and replaced look-up tables | `stored-answers`, `replaced-lookups`, `fenced-senders` |
| peers come back, blackouts, silence loses no commit, data says whose it is | `storm`, `power`, `old-voters`, `silent-voters`, `rotten-voters`, `twins`, `swapped-disks` |
| `recover`, receipts and restores | `recover`, `given-up-rows`, `forgotten-commits`, `backup`, `backup-over-later-files`, `writes-across-recover` |
| repair | `rot`, `unread-rot`, `read-errors`, `write-errors`, `dead-disks`, `storm-of-disks`, `drain`, `losses-during-moves` |
| caps | `caps`, `all-full`, `filled-to-the-cap` |
| raw rows are not gathered, and tokens keep to their roles | `privacy`, **`mirrored:privacy`**, `refusals` |
| real peers of 80fad5c5 are upgraded one by one | `one-by-one-in-cells`, `keepsakes-of-version-3`, `one-by-one` (see below), and every test that `SHARDCOUNT_VERSION_3` enables |
| what f03f0682, 5a180357 and 80fad5c5 stored opens whole | `upgrade`, `upgrade-in-cells`, `upgrade-and-recover`, and all of `tests/golden` |

Those are 190 tests, with a real binary of 80fad5c5. All passed, and none was skipped.

`spools` can fail: with `spool_mib` 0, a switch had 380 of the 2,900 messages that it was owed. `spoiled-mirrors` demands that a peer has read a spoiled mirror and given it up.
The other new scenarios have not been shown a planted bug.

## `unread-rot` with seed 604369

It was the check's fault. The new `log/0000000000000001-*` held only records that the same peer's log already had.

1. Appends whose clients hung up leave pieces that never commit. Those keep the log's segment 0 from being deleted.
2. After a restart that segment is no longer the head. If an earlier floor has doomed most of its records, `Log::reclaim` writes the rest into segment 1.
3. The restarted peer raises the floor itself, which dooms the rest, and the next tick deletes segment 1. On a quick machine that floor comes first, and no file is made.

Four traced runs without an earlier floor made no such file, also with slow links. With an earlier floor and slow links at the restarted peers, three of them made it, for 1.3 to 2.3 s.
Each of its 37 to 63 records was byte for byte one of that peer's segment 0. That was shown with version 4, whose `reclaim` is that of 80fad5c5 in this respect.

On version 4 the old check also objects to `receipts/`, to the disk's `probe`, and to mirrors, which a restarted peer fetches again as [documented](../docs/operating.md#mirrors).
The check now allows those three, mirrors only at the restarted peers, and a segment only if all its records are the peer's own. Its timing and its faults are as they were.

## Every failure

| part | what it said | whose fault | what was done |
| --- | --- | --- | --- |
| `one-by-one` | a peer with an old disk was not refilled within 90 s | probably the machine's | Nothing. The run had lasted 470 s by then, so 389 stripes were due, and they came steadily at about two a second. All 4,082 answers were right. It did not get to its last empty disk |
| `given-up-rows`, and the same in cells | an acknowledged append was among the uncertain rows | the check's | Those attempts had got no acknowledgement. Their retries had, from the new catalog, and [the manual](../docs/recovery.md#the-rows-that-were-given-up) allows that. The check now counts only the lost catalog's acknowledgements |
| `backup-over-later-files` | the alarm for lost commits was raised | the check's | The later files' receipts rightly raise it. The judge now allows it only after such copies, and for a snapshot after theirs |
| `privacy` | it found no mirror of over 2,000 bytes to test for noise | the check's | It now also tests each peer's mirrors end to end. The first attempt at that failed too, by the 24 bytes that name each file's owner |
| `spools`, twice | a listener did not start, and a spool did not empty | the new scenario's | It had misread two metrics |
| `deletions-during-repair`, on 24 peers | a drain of 262 stripes took over 120 s | probably [bug 73](bugs/73-spares-used-up.md) | It followed 24 emptied or older disks, had 14 to 18 groups, and moved 1.4 stripes a second. With no earlier fault it moved 10 to 15. It passed on 36 peers, but [keeps its 24](changed-checks.md) |
| `registered-fragments` | swapped files were not rebuilt within 90 s | probably the machine's | Nothing. Over 440 stripes were due, and they came steadily at three a second. All 2,372 answers were right |

Each changed check then passed on the same seed. The first runs still count as failed above. `one-by-one` and `registered-fragments` were not run again.

A guess was that fetching mirrors slows a repair. It was wrong. Three clusters ran side by side on the crowded machine, and each refilled four disks twice:

| | stripes a second |
| --- | --- |
| 80fad5c5 | 4.5 and 6.4 |
| version 4 | 3.8 and 6.6 |
| version 4 with `--mirrors 0` | 3.8 and 6.8 |

## Not run

- 43 of the `forced:` repeats, and 24 of those in two cells.
- `calm`, `half-cut-feeder`, `feeders-cut-off`, `clocks-alone`, `recover-a-column`, `shared-names`, `remade-tables`, `postgres-horizon`, `wide-keys-among-more`,
  `rival-recoveries`, `long-queries`, `stopping`, `floods`, `crowds`, `tokens-at-once`, `routing-table`, `machines`, `recover-after-restarts`, `recover-after-rollbacks`,
  `recover-and-forget`, `recover-and-newcomers`, `recover-with-a-twin`, `drains-and-deaths`, `drained-and-needed`, `drain-after-a-death`, `changed-under-voters`,
  `moved-peers`, `troubled-recoveries`, `load-across-recover`, `removed-arbiters`, `large-machines`, `rolling-restarts`, `one-now`, `strangers`, `strangers-among-few`,
  `stolen-peer`, `invitations`, `five-cells`, `zone-outages`, `zones-after-an-upgrade`, `rollout`, `rollout-among-moves`, `audit:calm`, `audit:old-disk`,
  `audit:empty-disk`, `audit:too-many`, `audit:bad-input`, `harder:attrition`, `harder:leaders`.
  So zones, rollouts, long queries, overload, machines with several peers and strangers were not checked here.
- Bit flips in a spool, and flows in one, are left to `tests/listeners/test_spool.py`. `spools` sends only syslog over TCP.
- The gray scenarios judge answers and progress within 60 s, and not how long a query waits.
- Promises 249 and 251 to 257 have black-box tests and no scenario.
- Nothing here ran on real machines, or with over 70 peers.

## What each part cost

In seconds of wall time and of CPU, for its last run. A part that is starved runs its workload for longer, so both are too high for an idle machine.

`all-full` 22/24, `audit:bit-rot` 51/37, `audit:blackout` 53/32, `audit:churn` 53/34, `audit:five-lost` 44/26, `audit:four-lost` 45/31, `backup` 61/61,
`backup-over-later-files` 56/59, `bad-loads` 108/105, `bodies` 246/159, `bounds` 70/81, `caps` 81/104, `cells` 93/91, `clocks` 99/152, `copies` 86/71, `copies-in` 75/90,
`cuts` 66/67, `dead-disks` 326/300, `definitions` 86/106, `deletions-among-volumes` 710/936, `deletions-during-repair` 162/246, `drags` 81/100, `drain` 65/71,
`drivers` 86/61, `faults-within-scans` 160/202, `fenced-senders` 113/75, `filled-to-the-cap` 41/54, `five-wiped` 96/124, `forced:storm-in-cells` 100/208,
`forced:unread-rot` 75/43, `forgotten-commits` 35/25, `frayed` 90/140, `freed-room` 28/19, `full-trash` 77/97, `given-up-rows` 190/160, `given-up-rows-in-cells` 101/169,
`gray-in-cells` 282/331, `gray-links` 158/212, `gray-peers` 81/88, `gray-wide-cell` 181/343, `harder:relays` 84/71, `keepsakes-of-version-3` 147/94,
`large-stripes` 91/132, `late-across-recover` 138/167, `late-and-unmarked` 77/91, `late-appends` 128/158, `late-changes` 947/752, `late-far-misses` 99/116,
`late-near-misses` 46/57, `late-orders` 72/87, `late-with-a-trash` 112/124, `listener-and-load` 236/277, `losses-during-moves` 57/71, `many-threads` 309/330,
`mirrored:forgotten-commits` 44/33, `mirrored:given-up-rows` 100/159, `mirrored:losses-during-moves` 84/96, `mirrored:nine` 67/40, `mirrored:privacy` 422/308,
`mirrored:recover` 98/101, `mirrored:swapped-disks` 81/78, `namesakes` 89/95, `nine` 72/49, `old-voters` 85/55, `one-by-one` 676/452, `one-by-one-in-cells` 996/833,
`patched-checkpoints` 547/635, `postmen` 125/145, `power` 115/145, `privacy` 135/155, `producers` 168/170, `ranges` 119/171, `read-errors` 109/96, `recover` 74/84,
`recover-past-the-living` 95/76, `refusals` 30/33, `registered-fragments` 250/349, `removed-peers` 320/329, `replaced-lookups` 150/122, `reset-retention` 64/78,
`restarted-listeners` 69/81, `rival-loads` 107/114, `rot` 96/120, `rotated-tokens` 67/90, `rotten-voters` 148/101, `same-answers` 68/81, `self-test` 47/30,
`senders` 83/53, `silent-voters` 144/92, `slips` 80/98, `splits` 143/162, `spoiled-mirrors` 126/120, `spools` 141/147, `stopped-listeners` 66/78, `stored-answers` 97/92,
`storm` 89/186, `storm-of-disks` 96/117, `swapped-disks` 91/123, `time-server` 98/194, `twins` 122/77, `unmirrored:large-stripes` 127/137, `unmirrored:rot` 91/120,
`unmirrored:storm` 112/191, `unmirrored:unread-rot` 71/44, `unread-rot` 77/31, `upgrade` 185/145, `upgrade-and-recover` 100/104, `upgrade-in-cells` 160/178,
`wide-cell` 111/138, `wide-keys` 64/62, `write-errors` 147/108, `writes-across-recover` 129/133.

## The final run

The binary had the code of daf9fa66, and the seed was 740242. **No answer was wrong or stale, and no acknowledged row was lost.**
172 of the 228 parts ran once each, at a load average of 143 to 369. 167 passed, and five failed. One who had written none of the code traced those.

| | |
| --- | ---: |
| answers judged | 266,462 |
| answers not judged, for too many appends in doubt | 22 |
| appends acknowledged | 130,814 |
| appends refused, none of which appeared | 4,125 |
| appends in doubt | 2,848 |
| faults | 2,687 |

The judge also objected to all 21 tamperings of `self-test`. `one-by-one`, `registered-fragments` and `deletions-during-repair`, on its 24 peers, passed this time.

| part | what it said | whose fault | what was done |
| --- | --- | --- | --- |
| `strangers`, `strangers-among-few`, `stolen-peer` | a peer takes two versions of a hello | the check's | Since 101bb2d3 a restored peer greets with 130 and not 30, so that earlier programs refuse it. The check counted the versions. It now demands exactly those two, and the thief tries both |
| `stolen-peer` | no call was answered before the revocation | the check's | The thief said that it spoke only version 3, and a cluster of version 4 rightly takes no call from such a peer. It now speaks version 4. The failed run had not got to the revocation |
| `restarted-listeners` | 57P01 from a peer that was running | the check's | The session was with the process that had been told to stop, and was last answered at 32.59 s. The next process was started at 32.78 s. At 32.79 s the client read the old one's farewell, in 0.1 ms. The judge now goes by when the session was opened, so a session with the new process still may not get 57P01 |
| `stopping` | `overloaded` after 6.5 s, in place of `timeout` after 8 s | **the product's** | The check is unchanged, and was not run again. It is [bug 2620](bugs/2620-running-query-is-refused.md), which is open and probably new in version 4. Its cause was not traced to the end. The binary from before the fix of bug 2440 has it too |

The four parts whose check changed were run once more with the same seed, and passed. Their first runs still count as failed, and the totals are those of the first runs.
That run of `restarted-listeners` did not meet the same race. So the failed history was judged again, with a time of opening put in: it passes with one before the restart, and fails with one after it.
A second reader found both old checks wrong, and the thief's as strict. The other was a little looser, since a session connects only with its first statement. It now goes by that, and the part passed once more.

56 parts were left out. All of them repeat a scenario that ran:

- 39 of the 45 `forced:` ones. Those that ran are `forced:storm`, `forced:drags`, `forced:power`, `forced:cuts`, `forced:five-wiped` and `forced:given-up-rows`.
- These 17 in two cells: `fenced-senders`, `stored-answers`, `replaced-lookups`, `writes-across-recover`, `routing-table`, `tokens-at-once`, `slips`, `full-trash`, `power`,
  `old-voters`, `rot`, `frayed`, `late-appends`, `long-queries`, `same-answers`, `bounds` and `backup`.

Most parts kept their files in memory ([bug 1131](bugs/1131-loosened-tests.md)), and all ran on one machine.

## The simulation

2,000 new seeds from 7300000 on passed with the code of 1229c361. Only the listeners, which it does not run, have changed since. 1,000 had no flag; 200 each `--large` and `--alter`; 150 `--trash`; 100 each `--writers`, `--give-up` and `--deletions`; and 50 each `--zones`, `--restores` and `--turns`.

**86 of the 91 planted bugs were caught,** by the test of `tests/plant.py`, with the bugs taking turns at each seed. The search ended at about seed 500 of the 1,000 that it allows.
Not caught were `given-up-pieces-dropped`, `ids-used-again`, `drain-ends-before-the-search`, `stripes-reopened` and `recover-purges-the-trash`. The last two [had escaped before](simulation.md). So the passing seeds say little about those five faults.
