# Runs of the promise check

[tools/promises](../tools/promises/README.md) records real peers and clients under faults, and judges the record against the frozen list of promises.
All of these runs were on one machine of 32 cores, which was busy with other work: the load average was between 20 and 1,280.

| binary | seed | what | passed | answers judged | appends | faults |
| --- | ---: | --- | --- | ---: | ---: | ---: |
| 223aebb | 1101 | all, before any scenario was added | 40 of 41 | 35,294 | 21,642 | 424 |
| 223aebb | 1102 | the first new scenarios, and the self-test | 11 of 12 | 10,073 | 6,050 | 117 |
| 223aebb | 1105, 1106 | `twins`, and five new scenarios | 6 of 6 | 10,605 | 5,765 | 99 |
| ac5adcd | 1107 | all but the last two that were added | 54 of 54 | 70,756 | 41,358 | 767 |
| ac5adcd | 1108, 1109 | those two, and `bad-loads` again | 2 of 3 | 5,316 | 3,470 | 18 |
| d829ac3 | 1110 | all | 55 of 56 | 63,071 | 38,209 | 734 |
| d829ac3 | 1110, 1112 | `refusals` again, and eight scenarios | 9 of 9 | 9,777 | 7,033 | 160 |
| 32db851 | 1113 | seven scenarios, for what had changed since | 7 of 7 | 11,559 | 6,470 | 126 |
| f3b1eb3 | 1120 | all, run by one who had merged the code | 56 of 56 | 72,942 | not noted | 795 |
| f3b1eb3 | 2101 | all, with the audit, before any scenario was added | 54 of 56 | 45,545 | 26,700 | 548 |
| f3b1eb3 | 2102 to 2106 | the first runs of 18 new scenarios and 6 that were changed | 19 of 30 | 44,019 | 24,012 | 393 |
| f3b1eb3 | 2107 | those again, less the ones for bugs 22 and 53, and `wide-keys-among-more` | 20 of 20 | 30,855 | 19,018 | 249 |
| f3b1eb3 | 2108 to 2110 | `recover-with-a-twin`, and three that had been changed again | 1 of 5 | 10,387 | 6,431 | 56 |
| f3b1eb3 | 2111 | `recover-and-newcomers`, for comparison | 0 of 1 | 4,159 | 2,202 | 6 |
| f62f4ad | 2111, 2112 | the five for bug 22, `stolen-peer`, `strangers` and `invitations`; four of them twice | 8 of 12 | 19,517 | 6,690 | 120 |
| 7b7752d | 2201 | all, with the audit | 73 of 75 | 76,990 | 47,864 | 857 |
| 7b7752d | 2202 | the eight that were then made stricter, or added | 7 of 8 | 8,826 | 5,517 | 91 |
| 639cd5d | 3101 | all, with the audit | 72 of 76 | 72,545 | 43,894 and the audit's | 813 |
| ca938a9 | 3201 | all, with the audit | 75 of 76 | 80,053 | 49,045 | 942 |
| 09696f3 | 4101 | all, with the audit, before any scenario was added | 73 of 76 | 73,769 | 43,305 | 802 |
| 09696f3 | 4102 | 19 new scenarios, aimed at bugs 230 to 322 | 15 of 19 | 24,313 | 11,771 | 187 |
| 09696f3 | 4103 | seven of those that had passed | 7 of 7 | 11,656 | 6,657 | 73 |
| 93c71fe | 4201 | all, with the audit | 90 of 95 | 84,482 | 51,903 | 942 |
| d2f23f0 | 5101 | all, with the audit, before any scenario was added | 88 of 95 | 96,105 | 50,692 | 910 |
| d2f23f0 | 5102 | six new scenarios | 6 of 6 | 7,105 | 3,390 | 110 |
| d2f23f0 | 5103 | three of those, one of them made stricter | 3 of 3 | 3,924 | 1,653 | 57 |
| 823ee44 | 6101 | all, with the audit | 96 of 101 | 92,265 | 60,421 | 1,080 |
| 54a35b7 with the first fix of bug 420 | 7101 | all, with the audit | 90 of 101 | 91,971 | 53,233 | 1,038 |
| 0db564f | 8101 | all, with the audit | 98 of 101 | 106,263 | 65,481 | 1,197 |
| bd31f5c | 9101 | all, with the audit | 94 of 101 | 108,469 | 67,381 | 1,156 |
| bd31f5c | 9101 | the last 28 of those, started beside it in case it ran late | 27 of 28 | 19,969 | 11,040 | 300 |
| bd31f5c | 9102 | eight new cases, which were not kept | 6 of 8 | 18,861 | 9,469 | 91 |
| 83f3572 | 10101 | all, with the audit | 97 of 101 | 99,542 | 60,709 | 1,104 |
| 4f359644 | 53201; 3201 for the first eight | all, with the audit, before any scenario was added | 98 of 102 | 121,307 | 65,831 | 1,171 |
| 4f359644 | 3202, 53201, 53202 | eight new scenarios | 7 of 8 | 10,541 | 5,347 | 137 |
| 1b380714 with changes that were not yet committed | 53202, 53203 | `given-up-rows`, and twice in cells | 3 of 3 | 5,250 | 2,058 | 39 |
| 4a6239a7 | 53203, 53204 | six of the new scenarios | 6 of 6 | 7,567 | 4,121 | 113 |
| dc7e98c0 | 53205; 53201 for `late-and-unmarked` | those on late requests, the trash and given-up rows, and `upgrade` | 16 of 16 | 23,570 | 13,175 | 147 |
| 580c9efb | 64101 | all, with the audit and 49 new scenarios | 151 of 159 | 185,383 | 95,803 | 2,070 |
| 6c4098b0 | 64102 | 28 of the new scenarios, the three that were mended, and three others | 34 of 34 | 52,945 | 29,366 | 528 |
| f0f2f89f | 64103 | four on given-up rows and expiry, after the fix of bug 780 | 3 of 4 | 4,500 | 1,913 | 37 |
| c486bddb | 92000 | 14 scenarios, for what had changed since a5d66328 | 14 of 14 | 25,596 | 13,839 | 322 |
| c486bddb | 92001 | all, with the audit | 197 of 200 | 303,916 | 164,768 | 3,312 |

Up to seed 1120 no answer was wrong, and no acknowledged row was lost. From 2101 on that happened only on f3b1eb3, in the five scenarios for bug 22, on 09696f3, in three for late requests, and from 93c71fe on, in `late-and-unmarked`. But see bug 202 below.
Four answers up to seed 1113, five on 2101, 27 on 2111 seven on 2201, 36 on 3101 and 46 on 3201 could not be judged, since too many appends were in doubt.

## What broke on f3b1eb3

- **[Bug 22](bugs/22-paused-voters-after-recover.md), in five ways.** Voters that `recover` had given up answered from the old catalog, and acknowledged appends that were then lost:
  `recover-and-forget` (2102), `recover-after-restarts`, `recover-after-rollbacks` and `recover-and-newcomers` (2105), and `recover-with-a-twin` (2108).
- **[Bug 53](bugs/53-revoked-peer-gets-in.md).** In `stolen-peer` (2102, 2108), peers that had missed a revocation answered the thief: one that was cut off, and those that had restarted.
- **[Bug 202](bugs/202-snapshot-of-a-statement.md), which is new.** In `storm-in-cells` (2101), an answer used a view's text one snapshot before the one that the DDL's reply named. The voters' logs show that the reply was at fault.
- **[Bug 203](bugs/203-unfinished-handshakes.md), which is new.** In `crowds` (2109, 2110), unfinished TLS handshakes took peers to about 370 MiB. The scenario's earlier runs had no such crowd.
- **[Bug 73](bugs/73-spares-used-up.md).** In `strangers` on 20 peers (2102), a stripe was stranded after several faults and a revocation. That scenario is about other things, and now has 32.

## On f62f4ad

No answer was wrong, and no row lost. In `recover-after-restarts`, `recover-after-rollbacks` and `recover-with-a-twin` the recovery was refused, which they accept.

- **`recover-and-newcomers`, 2111, is not fully traced.** After `recover`, no append was taken for 61 s. The catalog gained a voter only every 7 to 10 s while the 14 others were cut off, and one every second or two once they were back.
  The load average was about 1,270. It did not come about again: seed 2112 passed, and in one more run and a small test the wait was 4 and 5 s, as on f3b1eb3. A guess is that each step waited for silent arbiters.
- **`stolen-peer`, 2112.** A peer that runs on while it is cut off still answers the thief, which is what is left of bug 53. Those that restart no longer do. On 2111 the thief's call had the old form, and tested nothing.
- **`invitations`, 2111.** Under that load all seven attempts at one invitation failed, and the scenario then took it for spent. It was used just once. Now it may work once later, and not twice.

## On 7b7752d

No answer was wrong, and no row lost. The load average was between 130 and 280. Nothing was run again after a failure.

- **`feeders-cut-off`, 2201: [bug 204](bugs/204-expired-rows-called-lost.md), which is new.** Rows that were deleted under a query were called out of reach, with three peers cut off. It was traced, and a test brings it about.
- **`stolen-peer`, 2201 and 2202: what is left of bug 53.** A running peer that is cut off answers the thief. That breaks promise 64, which allows no delay. On 2202 the thief also asked whom peers know to be revoked, and those that had restarted answered that too.

Reading the documents against the list found two more, each now shown by a test: [bug 205](bugs/205-clocks-stopped-in-a-pause.md), a stale answer that no scenario brings about, and the bound on former views of [bug 21](bugs/21-names-at-old-snapshots.md).
These are narrower than the list too, and were at first recorded only as costs or limits:

| promise | what is less | since |
| --- | --- | --- |
| 53 | Over half of the peers are not always enough for `recover`. It takes nine, and up to five more than half if they have restarted: 11 of 14, or 16 of 24 | bug 22 |
| 51 | Voters that return with their disks do not go on while half of the peers or more stay away, or after a blackout somewhat fewer. Nor after a `recover` whose client hung up, until it is run again | bug 22 |
| 58 | Large appends that wait too long for a member with a slow disk get `too_few_peers`, and not `overloaded`, though all 14 are there | bug 196; fixed since, as [bug 207](bugs/207-large-appends-and-slow-disks.md) |
| 71 | A load can fail with later rows stored, if a retention is lengthened while a row behind its horizon is on its way | bug 125; fixed since, as [bug 231](bugs/231-load-races-a-longer-retention.md) |
| 18 | The system tables list the newest tables at any snapshot | always; fixed since, as [bug 230](bugs/230-system-tables-at-old-snapshots.md) |

## On 639cd5d and ca938a9

Each was run once, by one who had not written the code, at a load average of 100 to 435. No answer was wrong, and no row lost.

- **`stolen-peer`, both:** what is left of bug 53.
- **`strangers-among-few`, 3101:** bug 73. Nine stripes stayed stranded after one of 20 peers was revoked.
- **`listener-and-load` and `long-queries`, 3101,** ran out of time while going on steadily. That was put down to the load, and not confirmed on a quiet machine. Both passed on 3201.

Testers with their own checkers and aimed faults found far more than the check did: bugs 240 to 322, of which it reaches none. They also read every change to an existing test.
Three had been weakened, and were put right: the stopped clocks needed nine voters too, the kernels' seeds had come to give other cuts, and bug 243's test had come to wait for the death.
The last changes for bugs 205, 262, 265, 269, 285 and 312 came after ca938a9.

## On 09696f3

Run by one who had not written the code, at a load average of 95 to 420. On 4101 no answer was wrong and no row lost, and 11 answers could not be judged. None of its failures was run again.

- **`stolen-peer`, 4101:** what is left of bug 53.
- **`listener-and-load`, 4101.** The resumed load did not end within 180 s, while other appends took 0.4 s. It commits a mark before each append, one at a time, and had stored 637 of 1,000, each row once.
  Resumed on the same disks without the workload, it ended in 7 s with the right rows.
- **`long-queries`, 4101.** Repair after four emptied disks took over 90 s, beside the long query. It never stalled: the degraded stripes fell steadily from 260 to 76.

The new scenarios broke these promises, on 4102:

- **`late-near-misses`: 1 and 19, which is new.** A `DROP TABLE` with a ticket that was given up still ran after a later `DROP ROLLUP`, `DROP VIEW` or `ADD COLUMN IF NOT EXISTS` of its table, and took a row that was acknowledged since.
  A late `CREATE OR REPLACE VIEW` brought back a view that `CASCADE` had dropped. Both happen on the way and at a paused peer.
- **`late-orders`: 5, which is new.** A `forget-producers` whose head was read before a pause, and whose body ended after it, was taken for a new order, so a retry was stored twice. A revocation likewise took the next token of its name.
- **`late-and-unmarked`: 1 and 19.** What is left of bugs 265 and 285: requests without `table_id` or a ticket that are held up on their way, and a `CREATE` or a column without a ticket at a paused peer.
- **`drain-after-a-death`: 23.** What is left of bug 243.

Three had slips at first, were mended, and ran again on the same seed; the table has their second runs. `late-near-misses` and `late-and-unmarked` paused three of only 16 peers and then waited for an append.
`same-answers` declared a rollup with `approx_count_distinct`, which none may have. The new scenarios that passed were not run on an older binary, so they have not been seen to fail.
None aims at bugs 231, 240, 246, 260 to 264, 266 to 269, 272, 286, 287, 296, 305, 310, 311, 321 or 322, or at what is left of 242 and 244.

## On 93c71fe

Run by one who had not written the code, at a load average of 76 to 690. Every scenario was reached, and 14 answers could not be judged. The last 27 also ran beside it on the same seed, in case time ran out, and passed there too.
`late-near-misses`, `late-orders` and `drain-after-a-death` now pass. Of the five failures only `power` was run again.

- **`late-and-unmarked`:** what is left of bugs 265 and 285. All 18 violations are of requests without `table_id` or a ticket that were held up on their way. The paused peer refused its two.
- **`stolen-peer`:** what is left of bug 53.
- **`listener-and-load`.** The resumed load had stored 217 of 1,000 appends when its time ran out, while other appends took 1 to 2 s. Resumed twice more on the same disks without the workload, it stored 430 in 90 s and the rest in 15 s, each row once.
- **`drain` tested only its first round.** `invite` got `no_quorum`, which the scenario does not retry. All peers were up, but the catalog had five leaders in 12 s, and queries took 2 s. That was put down to the load, and not confirmed on a quiet machine.
- **`power` did not start,** since `init` left a permit where it mounts p0's disk. `init` now leaves it beside that directory, and the unchanged scenario passed on 9af2948, on the same seed.

The 19 scenarios of 4102 were read by one who had not written them. Two gaps were closed, and `late-changes`, `late-near-misses`, `late-across-recover` and `load-across-recover` then passed on 4202:

- A late change was judged only against what was seen after the later one. So one that took effect just before that look passed, and a later change that was refused left its case out. Now the row and the view must be right at that look too.
- `load-across-recover` did not check that a load which claims success has stored every row, nor that it still ran when the catalog was lost. On 4202 the load failed, as it may.

Two are weaker than they read. `drains-and-deaths` wipes the drained peers only after a repair, and then kills four of 36 at random, so it would rarely notice a fragment left on them. `drained-and-needed` leaves time for such a fragment to move away.

The changes since 09696f3 to `cluster.py`, `installation.py`, `test_memory.py`, `test_repair.py`, `test_stopped_clocks.py`, `test_lesser_and_revoked.py`, `test_founded_once.py`, `test_voters.py` and the catalog's `faults.rs` were read too, and are as strict.
`test_stopped_clocks.py` now waits for nine voters after `recover`, which is set-up. The crowd in `test_memory.py` reads its answers sooner; slow readers are left to `test_slow_clients.py`.

## On d2f23f0

Run by one who had not written the code, at a load average of 245 to 624. Every scenario ran once, and 47 answers could not be judged. After the first 16 the rest were started one by one, on the same seed.

- **`late-and-unmarked`: 1 and 19.** What is left of bugs 265 and 285. Of 20 violations, 18 are of requests without `table_id` or a ticket that were held up on their way. Two are a `CREATE` and a column without a ticket at a paused peer.
- **`stolen-peer`: 64.** What is left of bug 53.
- **`strangers-among-few`: 25.** Bug 73. Five stripes stayed stranded after one of 20 peers was revoked.
- **`listener-and-load` and `load-across-recover`: 70.** The resumed loads did not end within 180 s. A load reads its table, commits a mark and commits a claim for each append, one after another, and other appends took 0.3 to 0.9 s.
  The first had stored 180 of 1,000 appends. Resumed on the same disks without the workload, it stored the rest in 51 s. The second ended after 181 s. Both stored each row once.
- **`long-queries`: 25.** As on 4101, repair after four emptied disks took over 90 s. The degraded stripes fell steadily from 374 to 83.
- **`splits`: 23, which is new.** From 53 s after the last cut had healed, one peer got `no_quorum` for every append for 64 s, and most appends failed at the others too. The catalog had 40 leaders in three minutes, while five clusters shared 3.4 cores.
  The likely cause is that the election timeout stays at 550 to 850 ms however often leaders fall. With no cut, 32 peers on a part of one core changed their leader 13 times in two minutes, but kept the promise. So it is not shown that the cuts had no part in it.

**Promise 56 is broken between 09696f3 and d2f23f0,** which no scenario tries. The wire and the catalog's files changed, and kept their versions, 26 and 19. A later peer among earlier ones is listed as up, answers `no_quorum`, and logs no reason.
Voters refuse the earlier files and leave them alone, so nothing is lost.

The new scenarios are in `rivals.py`. None has been seen to fail, and none was run on an older binary. `rolling-restarts` gained its commit while each peer is off after 5102.
In `filled-to-the-cap` the files reached 137 of 200 MiB, so it shows that appends stop at the reserve, and not what happens once the reserve is used up. None aims at bugs 333 to 360.

These changes since f3b1eb3 were read by one who had not written them:

- **`latecomers.py` and `upkeep.py` are stricter.** They gained checks and lost none. `same-answers` only left `approx_count_distinct` out of a rollup, which may not have it.
- **The kernels' `tasks.rs` is as strict.** A query of one job makes the same draws as at f3b1eb3, so its seeds give the same cuts. A second job has cuts of its own.
- **The tests of the catalog's state are as strict, but for one.** They gained cases and the commands' new fields, and lost no assertion. None names a silent peer, which is left to `test_retiring_peers.py`.
  But the digest of the encoding was taken anew in 6826b86 without raising the version, which is what that test is there to demand. That let the breach of promise 56 through.

## 1,000 peers

On 823ee44, on one quiet machine: `shardcount bench --peers 1000 --rows 2M --duration 40 --rate 10000 --append-rate 5k --producers 1000 --seed 7 --rough`.
With 22 freezes, 7 slow disks, 7 slow links and one death, all 111 queries were answered rightly, and none of 16,036 appends was refused.
On 6269ccc, with `--seed 8`, there were 23 freezes, 6 slow disks, 7 slow links and one death. Again all 111 were answered rightly.

## On 823ee44
Run by one who had not written the code, at a load average of 120 to 401. Every scenario ran once and finished, and 26 answers could not be judged. `splits` and `strangers-among-few` passed this time.
- **`late-and-unmarked`: 1 and 19.** What is left of bugs 265 and 285. Of 20 violations, 18 are of requests without `table_id` or a ticket that were held up on their way. Two are a `CREATE` and a column without a ticket at a paused peer.
- **`stolen-peer`: 64.** What is left of bug 53.
- **`listener-and-load` and `load-across-recover`: 70.** As on 5101, the resumed loads did not end within 180 s. A load still goes to the catalog for each append, one after another. They had stored 391 of 1,000 appends, and 188 of 200.
  Resumed on the same disks without the workload, they stored the rest in 30 s and in half a second, each row once.
- **`long-queries`: 25.** As on 4101 and 5101, repair after four emptied disks took over 90 s. The degraded stripes fell steadily from 412 to 13.
The slow loads are [bug 417](bugs/417-slow-load.md). Reading d65df89 found two more faults, which no scenario reaches. They were mended afterwards ([415](bugs/415-panel-of-the-retired.md), [400](bugs/400-retention-after-recover.md)), and the check was not run again. Each was shown twice on real peers, and not without its trigger:
- **The panel stood still while most of a cell was dead and the cluster had grown.** Such a cell marks nobody as down, and no larger panel is taken with over four silent peers. So the drain of a healthy peer in another cell did not end.
- **A retention was not held after `recover`** if the only peer that knew of the longer period had been down while it was shorter, and had restarted since. Its note looked unchanged, and so kept a snapshot from before the kept one. A row expired early. That breaks promise 52.

## On 54a35b7

Seed 7101, run by one who had not written the code, at a load average of 118 to 685.

- **`late-and-unmarked`** and **`stolen-peer`.** What is left of bugs 265, 285 and 53.
- **`splits`, `clocks`, `clocks-alone` and `storm`.** [Bug 425](bugs/425-elections-without-end.md), which was new.
- **`recover-a-column`.** [Bug 426](bugs/426-expired-in-the-lost-end.md), which was new.
- **`long-queries`, `floods` and `producers`.** [Bug 427](bugs/427-repair-on-a-starved-machine.md).
- **`listener-and-load`.** Bug 417.

Of three more cases on seed 7102, which were not kept, two passed. In the third an answer's `network_bytes` was 3.5% too high ([82](bugs/82-query-statistics.md)).

## On 0db564f

Seed 8101, run by one who had not written the code, at a load average of 47 to 328. `late-and-unmarked` failed with 18 violations, and lost rows (265 and 285). `stolen-peer` (53) and `listener-and-load` (417) failed too.
Cases that were aimed at the latest fixes found faults in those of [423](bugs/423-open-files.md) and [440](bugs/440-quotient-in-the-wrong-bucket.md). Both have been mended.

## On bd31f5c

Run by one who had not written the code, at a load average of 61 to 487. Nothing new was found.

- **`late-and-unmarked`: 1 and 19.** Bugs 265 and 285, with the same 20 violations as on 6101. Rows were lost nowhere else.
- **`stolen-peer`: 64,** in both runs. Bug 53.
- **`listener-and-load`: 70.** Bug 417. Resumed on the same disks, the load ended in 41 s, with each row stored once.
- **`bad-loads`, `producers`, `late-changes` and `long-queries`: 25.** Bug 427. Repair took over 90 s, and never stalled.

The new cases aimed at bugs 400, 416, 418, 420, 421, 426, 430 and 435. None was run on an older binary. Two failed:

- **49.** On 18 peers, three drains were cancelled and three others begun. Eight stripes stayed stranded, and a drain did not end. That is bug 73.
- **50.** The case expected a 17th peer to get fragments. It is a spare, as [operating.md](../docs/operating.md) says, though the promise's words have no such exception.

A ninth, for bug 423, did not run, since it was not allowed to change the limits of running peers.

## On 83f3572

Run by one who had not written the code, at a load average of 28 to 297. After it came only changes to how parameters are typed, to which connections are closed when descriptors run out, and the refusal of bug 452. The check was not run on those.

- **`late-and-unmarked`, `stolen-peer` and `listener-and-load`** failed as on 9101, for bugs 265, 285, 53 and 417.
- **`five-wiped`: 74, for the first time.** The scenario waited in vain for status to count unreadable stripes. It had emptied five peers while stripes were moving. Status counted four for two seconds and then none, which was true: a full scan was then answered rightly.
  Probably a move supplied the tenth fragment, but no log shows that. The scenario does not check that its loss lasts. It has not been changed, or run again.

## On 4f359644 to dc7e98c0

Run by one who had not written the code, at a load average of 170 to 680. Promises 82 to 92 and eight scenarios were added for what is new since f03f0682.
No acknowledged row was lost. In the whole check, 17 answers could not be judged. These failed on 4f359644:

- **`given-up-rows-in-cells`, 53202: 84.** Eight appends were twice in the restored tables, and each had been sent to both cells. Commit 58263cb5 had mended that meanwhile, and later binaries pass.
  The scenario is stricter than recovery.md, which allows a second copy if a cell could not be reached.
- **`late-and-unmarked`: 19.** Two violations, where 9101 had 20. Late copies of two appends were stored in the next tables of their names, and the producer's own rows then got `stale_sequence`.
  The scenario's trash lasts 2 s, and a copy was known only while its table was in the trash. `late-with-a-trash` differs only in its trash of a day, and passed. The scenario was left as it is, and commit 3ca8ec68 mends the product.
- **`long-queries`: 25.** Bug 427. Repair went on steadily, at about three stripes a second, and had 51 of 355 left when its 90 s ran out.
- **`listener-and-load`: 70.** The load did not end in 180 s, as under bug 417. It was not traced further.
- **`stolen-peer`: 64.** What is left of bug 53, as on 2202.

On dc7e98c0 `late-and-unmarked` passes. But 3ca8ec68 knows a copy only by its body, which was found by reading and then tried. After a `DROP` and a `CREATE`, the same rows with other line ends
were refused on 4a6239a7 and stored on dc7e98c0. That broke promise 88, and no scenario sends a late copy in another form. An append now has a note under each digest, and `tests/late` has the case.

A first attempt ran nine scenarios and the simulation on seven cores, and was stopped after three minutes. Only `time-server` had ended: it broke promise 23 before its first fault, with a new leader every few seconds.
From then on each scenario had about 1.7 cores, and `time-server` passed on the same seed.

The simulation ran beside the check. It has no switch that forces a recovery, and makes one in a sixth of its runs.

| binary | first seeds | plain | `--alter` | `--large` | `--trash` | passed runs that restored given-up rows |
| --- | --- | --- | --- | --- | --- | ---: |
| 4f359644 | 3210000, 3230000, 3240000, 3220000 | 69 of 69 | 42 of 42 | 28 of 31 | 27 of 33 | 29 |
| 4a6239a7 | 3310000, 3330000, 3340000 and 3360000, 3320000 and 3350000 | 99 of 99 | 58 of 58 | 108 of 108 | 244 of 244 | 76 |
| dc7e98c0 | 3410000, 3430000, 3440000, 3420000 | 34 of 34 | 23 of 23 | 6 of 6 | 31 of 31 | 14 |

- **`--large` 3240019, 3240024 and 3240025** had an append in two tables. In the first, a kept append had been retried at another peer. That fits commit 58263cb5.
- **`--trash` 3220008, 3220014, 3220021 and 3220023 to 3220025** never became whole. The first four were replayed: each had unreadable stripes after a recovery, and dropped tables in the trash. That fits commit 89f87296.

All nine pass on 4a6239a7, which shows little: a seed takes another course on other code, and only one of them gave rows up there. The new seeds are the evidence.
A seed can also take another course under `--log debug,openraft=off`, with which 3220008 passed. It failed as before with `info` and with `warn,simulate=debug`.

## On 580c9efb and 6c4098b0

Run by one who had not written the code, on 24 cores at a load average of 59 to 468. Folding, the post, screening, the sieve, the register and patched checkpoints were new, and no scenario was large enough to reach any of them.
So 45 scenarios are repeated with the first three forced (`forced.py`), and four are new. Each has a control that fails unless it reached what it aims at, though none shows that a `forced:` scenario screened.
No bug was planted to see them fail. On real peers no answer was wrong, no acknowledged row was lost, and `privacy` found nothing. On 64101, 26 answers could not be judged, and these failed:

- **`stolen-peer`: 64, and `listener-and-load`: 70.** Bugs 53 and 417, as before. `long-queries` (bug 427) now passes.
- **`refusals`, `bad-loads` and `crowds`** were wrong themselves. Their bad number was the word `none`, which is read as NULL since commit 4da92762. It is now `many`, and nothing else in them has changed.
- **`registered-fragments`: 25.** Four emptied peers repaired about seven of 1,026 stripes a second, steadily, and had 438 left after 87 of their 90 s. The load average was 300.
  It passed on 64102 at 142, with the same limit. That fits a starved machine, but the binary differed too, so it is not proved.
- **`forced:five-wiped`: 74.** It waited for status to count a lost stripe. Six counted as unreadable for a moment, while six were moving, and then all were repaired and every answer was right.
  So the five peers had probably handed their fragments on, and the scenario had destroyed too little. It is left as it is.
- **`late-across-recover`: 19.** One append with rows from before the horizon got `bad_rows`, after `recover` and before the retention was set again. [recovery.md](../docs/recovery.md) says that it will. The judge does not allow it, and is left as it is.

The SQL fuzzer agreed on 3,999 of 4,000 queries from seed 6410100, on 580c9efb. One of round 6410115 gets `too_few_peers` while four peers are frozen, and does so on 786362e6 too. That fits bug 72.

| binary | first seed | plain | `--alter` | `--large` | `--trash` | `--give-up` |
| --- | --- | --- | --- | --- | --- | --- |
| 580c9efb | 6410000 | 60 of 60 | 59 of 59 | 48 of 48 | 48 of 48 | 44 of 48 |
| 6c4098b0 | 6420000 | 24 of 24 | 22 of 23 | 12 of 12 | 12 of 12 | 11 of 12 |

- **`--alter` 6420001 lost given-up rows, which breaks promise 84.** After `recover`, with all 14 peers up, the first salvaged stripe stayed at seven fragments for good. Replay it with `--log warn,openraft=off,simulate=debug`, since `debug` gives it another course.
  The cause is inferred from the counts of stripes and from the code. The lost end had raised a table's floor. Stripes under a floor are deleted during the hold too (`detector::purge`), and one that `recover` has cut is judged by its kept rows alone.
  Members then discard its file, which is the only source of its tail (`copy_with_tail`). Had the deletion come before the search, nothing would have shown the loss. The same logic is in 786362e6. Kept rows are not at risk. It is [bug 780](bugs/780-given-up-rows-behind-expired-ones.md), and fixed.
- **`--give-up` 6410001, 6410023, 6410028, 6410036 and 6420004:** `recover` was refused for too few arbiters, as the first four's replies show. Those were cut 1.1 to 1.3 s after the founding, probably while the panel was still the 14 seeds. Nobody looked at the panel.
  Commit ae7ed676 waits 5 s before the cut. That is set-up, and asks as much of the given-up voters. But no seed now cuts while the first panel is being widened.

The lost rows are [bug 780](bugs/780-given-up-rows-behind-expired-ones.md). With its fix, 40 of 40 `--alter` seeds from 6430000 pass, and on real peers `given-up-rows` (64103) restored every row.
But it failed as `late-across-recover` had, for three late appends that were refused during the hold. The rest of the check was not repeated after that fix.

### Changes to tests from 786362e6 to 15216d4d, reviewed

By reading, by one who had written neither them nor the code. No older fault test has another limit, timing or seed.

- **Stricter.** `test_slow_voters.py` and `test_repair_on_a_busy_machine.py` are no longer expected to fail. `test_slow_ticks.py` is never skipped, and measures again only if the machine's clock was set, whatever it had found.
  `test_repair_during_a_move.py` now asserts that its stripe is unreadable. It starts the emptied voters after the recovery, so it no longer has them present during one.
- **As strict.** `test_passing_read_errors.py` and the check's `READS` cover the new system call. `hedge.rs` pins a new wait, 20 ms for 40, from both sides. `golden.rs` keeps its old digests for an upgraded table.
- **`running.rs` checks less by itself.** Values of over 40 bits were summed there, and are now only seen to be refused. Their sums are left to the kernels' hostile values, and to `large-stripes`.
- **The fuzzer and the simulation cover a little less of the old way.** A query without rollups now always asks for screening, and five seeds in six fold stripes.
- **Promise 62 had been reworded** in the frozen list, from "starts" to "answers". The list has its words again, and the difference is among the places where the documents promise less.

Later, commit 526f6bd8 had a test in `test_retiring_peers.py` wait for five restarted peers. That is sound: while they are starting nine fragments are within reach, and the error that it got was true.

Three tests that were new had been changed after they failed:

- **`test_hops_in_a_row.py` is less strict than it was.** It asked that the median of nine be under the limit plus 1, and now that the least be under the limit plus 1.5, with no hedges. It shows the best case only.
- **`arbiters.rs` is as strict.** It waits for the whole panel, and asserts what it did.
- **The model of folding** accepts a search for appends after all that a folded stripe has, where the plain catalog makes none. That errs towards keeping. It no longer counts a stripe that was salvaged into another table as a build's, which is right. It runs 96 cases, and ran 200.

## On 02c79b0f to 54c1c460

Run by one who had not written the code, at a load average of 27 to 1,130. Promises 95 to 99 and eleven scenarios were added for what is new since c29f7d28 (`writers.py`, `spread.py`). No bug was planted to see them fail.

On 02c79b0f, 96 scenarios ran on seed 75101 before their cores were needed. `listener-and-load` now passes, in 79 s (bug 417). Three failed:

- **`crowds`: 58.** Two peers went over their memory, and one does on c29f7d28. It is [bug 891](bugs/891-a-burst-of-long-heads.md).
- **`given-up-rows-in-cells`: 84.** One append was restored twice. It is [bug 890](bugs/890-two-cells-salvage-one-append.md).
- **`stolen-peer`: 64.** What is left of bug 53.

On seed 75201, 162 of 175 ran, and 150 passed. About 50 had 689f040b, the last few 54c1c460, and the others 9f8f06a2. **So no one binary had the whole check.**
No acknowledged row was lost. Of the workload's answers, 218,248 were right, none was wrong, and 29 could not be judged. These failed:

- **`writes-across-recover`, also in cells: 96.** `INSERT` and `CREATE TABLE AS` got `internal` whenever the root read a look-up table, which had no list of bounds. Both pass on 9f8f06a2, which mends that.
  Of 56 further queries, 49 were then stored with just the rows of their answers, and seven were rightly refused.
- **`given-up-rows`: 84.** An append was restored twice, for another cause: [bug 892](bugs/892-a-retry-found-before-its-stripe.md). It passes on 54c1c460, also in cells.
- **`stolen-peer`: 64.** Bug 53.
- **`rollout`: 33, and `refusals`: 42.** The first met an error code that no document had. The second still had a look-up table's old limit. See the corrections below.
- **`forced:slips` and `forced:frayed`: 23.** An append was not taken in 60 s. Both slowed down at the same moment. Some minutes later, tasks were seen to wait for the machine's disk 95% of the time, which is the likely cause.
  Each was started once more. `forced:slips` passed, and `forced:frayed` was stopped before its end.
- **`frayed`, `forced:storm-in-cells` and `forced:dead-disks`: 23 and 25.** Four peers got signals that no scenario had sent. Two of different clusters got SIGTERM within 10 ms, and two others SIGKILL.
  The kernel had killed nothing for memory. A run of CI was being ended at that moment, from a list of process ids that was up to 45 s old. Some of those had very probably been reused.
- **`unread-rot`** ended in its own code, when a rollup's file went between its listing and its `stat`. That race is left. A second run passed.

Eleven scenarios ran only on 02c79b0f, where they passed: `late-changes`, `long-queries`, `recover-past-the-living`, `drags`, `late-across-recover`, `strangers`, `power`, `forced:time-server`, `swapped-disks`, `shared-names` and `recover-a-column`.
The two `one-by-one` were not run, for lack of a later binary. No scenario has `COPY`, `SHOW CREATE`, shares between tokens, or a table of over 60,000 prefixes.

Every seed of the simulation passed. None ran on 54c1c460.

| binary | first seed | plain | `--alter` | `--large` | `--trash` | `--zones` | `--give-up` |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 02c79b0f | 7510000 | 52 | 52 | 50 | 51 | 51 | 0 |
| 689f040b | 7520000 | 24 | 24 | 24 | 24 | 24 | 24 |
| c4b5c180 | 7530000 | 29 | 28 | 28 | 28 | 27 | 28 |

### Corrections to the check

The one who ran it made them. A second reader found them sound.

- **The judge allows the refusal that [recovery.md](../docs/recovery.md) documents,** which had failed `late-across-recover` and `given-up-rows`. The row that `bad_rows` names must be older than every horizon that is stated later,
  and no retention may have been set between `recover` and the append. Two more tamperings hold the judge to both conditions.
- **`five-wiped` lets the moves end before it empties five disks.** A moving stripe may have fragments in two groups, and nothing promises that it is lost. The scenario demands all that it did.
- **The judge allows SQLSTATE 57P01,** only from a peer that has been told to stop. sites.md had said that such a session ends, and now names the code. The recorded run of `rollout` then passes.
- **`refusals` fills its table to 39 MiB of 40,** and is refused at 44. It had been 15 and 20 of 16. It passes on the same seed.

### Changes to tests from 921d43af to c4b5c180, reviewed

By reading, by one who had written neither them nor the code.

- **Stricter.** `test_slow_load.py` must now pass. `test_resume_with_more_rows.py` delivers a killed run's append, since there are no marks. It has six cases for two, and demands the refusal that it used to ignore.
  The simulation's rollout must end in 20 batches, where it had no limit. `test_plain_sql.py` demands values in place of a refusal.
- **As strict.** `test_load_across_recover.py` lost the case of a mark on its way. A note travels with its rows, whose case stays, and a new test has notes given up under a resumption.
  `hedge.rs` keeps its old times for 14 peers, and pins the new ones for 140 from both sides. `test_recover_while_founding.py` still empties five voters, which it now finds in the log.
  `test_duplicated_datagrams.py` gives each sender its own agent, and has the same counts. The tests of a look-up table's size stand on both sides of the new limit.
- **`test_folded_stripes.py` is less strict alone,** since it no longer appends just after `recover`. The new test in `test_given_up_rows.py` tries that moment, and allows only what recovery.md does. Its stripes are not folded.
- **`scalars/rounds.py` excuses one more refusal,** a `bad_sql` where PostgreSQL cannot read the same literal either. That is sound, and no wrong value can pass by it.
- **`test_routing_tables.py` takes the program's own pages off the peak.** That asks less, and is sound, since the cap is on private memory.
- **The simulation's `salvaged` excuses batches that were purged as expired** (bug 880). That is sound: recovery.md says so, and `never-early` checks the time that excuses them.
- **`test_add_column.py` no longer reads a full table of NULLs,** since the limit grew and its table did not. Tried by hand, 391,000 such rows (39 MiB) were read with the same memory.
- **`test_hops_in_a_row.py` is less strict, and has no successor.** It asks up to 61 times until a query is once under its limit. So it would pass if nine queries in ten took the long path.
- **`tools/rollout.py` is less strict in its workload.** Its stripes were made larger so that no rebalancing falls into a step, and it no longer counts copies for stripes that had under 14 files.
  A step with no restart had as many copies, so the old count was wrong. But nothing now tries a rollout while a new home is being filled.

## On a5d66328

Run by one who had not written the code, on six cores that builds used too.

On seed 91001, the four scenarios that had been left failing passed: `frayed`, `forced:frayed`, `forced:storm-in-cells` and `forced:dead-disks`. So did `late-and-unmarked`, `listener-and-load` and `long-queries`.
Both `one-by-one` passed on 91004. `unread-rot` now allows for a file that is deleted while it lists or damages them, and passed on 91002.

The list gained promises 100 to 109, and its last column names today's scenarios. Four places where the documents promised less are gone, since their bugs are mended. The check grew from 175 parts to 200:

| new | what had no scenario |
| --- | --- |
| `copies`, `definitions` | `COPY TO STDOUT` and `SHOW CREATE`, both in two cells |
| `tokens-at-once` | a token with heavy queries beside another |
| `routing-table` | 1.18 million prefixes, where the most had been 60,000. It samples private memory, which peaked at 215 MiB in one run |
| `full-trash` | what full disks purge, and what they spare |
| `restarted-listeners` | templates, rates and running totals across restarts |
| `rollout-among-moves` | a rollout that begins while stripes move |
| `many-threads`, `machines-in-cells` | peers with more than one thread, and machines that span cells. Both first ran on later code, and passed on seed 91006 |
| `five-cells`, and 15 repeats in two cells | more than two cells; and power cuts, rot, old voters, late appends, loads and the trash beyond one |

On seeds 91002, 91003 and 91005, these and 17 older parts ran 44 times, not counting repeats of a seed, and passed 38 times. No answer was wrong, and no row was lost. No bug was planted to see the new ones fail.

- **`stolen-peer`: 64.** What is left of bug 53.
- **`routing-table-in-cells`: 103.** Four joins timed out after 30 s each. The scenario got 0.7 of a core for its 40 peers. With 2.1 cores the same seed passed, and no join took over 12 s.
- **`listener-and-load-in-cells`: 70.** The resumed load did not end in 180 s, on 0.6 of a core, while other appends took 1.3 s. With 1.5 cores and the same seed it took 19 s.
- **`long-queries-in-cells`: 25.** Repair did not end within 90 s. It had not stalled: the degraded stripes fell steadily from 444 to 69. The query itself was right after 277 s. It passed on 91005.
- **`tokens-at-once`: 102.** The heavy queries were not answered in 60 s, on 0.7 of a core. Each was given about 1 to 2 s of CPU before its 30 s ran out. It had passed on 91002, with 1.8 cores.
- **`stopping`** could not be set up: its endless query did not get a twentieth of a core on four peers.

The last five are put down to a lack of CPU. Scans run at a low priority, so they starve first. That is inferred from the figures above, and was not shown by a profile.
On the starved machine, the CPU that `shardcount queries` lists for a statement also rose to 15 s and fell to 3 s, since a step that has not ended counts by the clock.

### Changes to tests from c4b5c180 on, reviewed

By reading, by one who had written neither them nor the code.

- **`test_routing_tables.py` (1ffa73b7) is less strict.** It takes the program's pages at the end off the peak. So its figure can only be too low, where the old one could only be too high, by up to the 42 MiB that the queries map.
  The old figure was wrong, and the new one was measured to be at most 6 MiB low. `routing-table` holds sampled private memory to the same 256 MiB.
- **`test_hops_in_a_row.py` is less strict, and still has no successor.** In three steps it went from the median of nine under the limit plus 1 to the best of 61 under the limit plus 1.5.
  It catches a round trip that is added to every query, and none that is added to most. The changelog claims only the best case.
- **`test_add_column.py` is as strict in two tests, and less in one.** The two refusals stand as near the limit of 40 MiB as they did to 16. The table of NULLs has its old size, so no test reads a full one.
- **`tools/rollout.py` is less strict in its workload,** whose larger stripes keep new groups out of a step. `rollout-among-moves` now has that case, with the same limits on failures and pauses, on 42 peers. It counts no copies.
- **Its later verdict is stricter on repair, and less strict on rebalancing.** A fragment that is rebuilt in place now counts. Whole stripes that move after the step pass, even if the restarts caused that. The old verdict was wrong, since it failed with no restart.
- **`test_repair_during_a_move.py` (c6c41c31) is as strict.** Its bodies are unchanged, and it now asserts on the disks the state that it needs. It no longer meets long chains of removals by chance.
- **The rig of `rebuild/tests/searches` (34545323) is as strict.** Its peers wait 2 s for a ping, not 20 ms. The tests assert rows and bytes, not times, and a frozen member must still be passed over.
  `test_records_on_one_disk.py` reads the same files, of frozen peers.

## On c486bddb

The whole check ran once, on this one binary and seed 92001, by one who had not written the code. The later binary was built from the same commit, and the earlier was f03f0682.
**197 of 200 parts passed.** All 303,916 answers of the workload could be judged, and none was wrong. No acknowledged row was lost. 45 of the scenarios have several cells.
`late-and-unmarked`, `listener-and-load`, `long-queries` and both `one-by-one` passed, and so did the five that had lacked CPU. These failed:

- **`stolen-peer`: 64.** What is left of [bug 53](bugs/53-revoked-peer-gets-in.md). A running peer that was cut off before the revocation answered the thief's survey, and four peers that had not heard told it who is revoked.
- **`rollout-among-moves` could not be set up.** It waited 120 s for the load to unbalance its cell, and no stripe moved.
- **`load-across-recover` could not be set up, and so also reported 70.** Its files were in memory, and the load ended rightly after 0.9 s, before the catalog was lost.
  `recover` then kept 2,400 rows and put the other 27,600 in the trash. The resumed load left each row in the table once.

Those two scenarios were wrong, and were changed afterwards. Their limits and verdicts are as they were. Two newcomers now give the first a third group, and so a cause for moves.
In the second, syncs take 100 ms until the recovery. Each then passed its one run, on the same seed. Both still count as failed above.

### How long it takes

It took 20 minutes on 26 cores, with `--jobs 11 --memory DIR`, and 7.1 hours of CPU. A part took 64 s and 2.0 cores on average. No other number of jobs was tried at this size.

| change | why | what was seen |
| --- | --- | --- |
| 149 parts keep their files in memory | tasks had waited for the disk 95% of the time | 2% at most in five samples, for under 1 GB of memory |
| eleven parts run in turn on five cores of their own | they limit pauses, or wait for long scans | none ran out of time |
| the longest parts start first | they take two minutes, and up to six on a busy machine | the last 19 parts ended within 95 s |
| each part is a session of its own | the kernel then shares the cores by parts, not by threads | not measured |

The changes were made together, so what each saves is not known. Memory has a cost: a sync takes no time there, so a kill is less likely to fall within one.
51 parts therefore stay on the disk, `power` has file systems of its own, and some faults slow the syncs. The others ran on a disk only in earlier checks, or never if they are new.

## The other failures

- **`listener-and-load`, 2101.** As on 1101, the resumed load did not end within 180 s, at a load average of 300 to 600. It had not stalled: the catalog's log shows it going on
  steadily, up to its 887th append of 1,000. It commits a mark for nearly every append, one at a time, and other appends took 0.5 s. The limit is unchanged.
- **`bodies`, 2102.** A slip in the scenario ended it early. It was mended, and run on the same seed.
- **`privacy`, 2102 and 2103.** Its search was too slow, and both runs were stopped by hand.
- **`strangers`, 2102 to 2104.** Three slips in how it made a catalog of another version, and read the peer's last words.
- **`listener-and-load`, 1101.** The resumed load of 1,000 appends did not end within 180 s. The load average was about 300, and other appends took 0.8 s each.
  With the same limit it passed on seeds 1107 and 1110.
- **`twins`, 1102.** A slip in the new scenario's own code, which ended it before it tested anything.
- **`bad-loads`, 1108.** The new scenario expected every row before the bad one. `load` stores the appends before the bad row's, and says how many rows those have,
  as [loading.md](../docs/loading.md#loading-files) has always said. The scenario now demands exactly those rows, and that count.
- **`refusals`, 1110.** The new scenario happened to ask a peer to revoke itself. That gets `bad_request` under any token, before the role is looked at, and does nothing.
  The scenario now names another peer, and demands `forbidden` as before.

## Whether the scenarios can fail

With five old disks, one more than is promised, `silent-voters` loses commits of 13 voters, and the judge says so (223aebb, seed 1104).
The scenarios of `recover` that are meant to give something up now check that they did.

With syncs that do nothing, `power` loses every table (f3b1eb3, seed 2199). If each peer claims a machine of its own, `machines` loses rows (2198).
`privacy` finds 700 complete records in the memory of each peer that received an append, where they may be, and tells fragments from noise. `strangers` finds its words in what clients send in the clear.
The other scenarios from 2102 on have not been seen to fail, unless they are named above.

The binary of 5201993 fails `silent-voters`, `rotten-voters`, `read-errors`, `reset-retention`, `twins` and `recover-a-column` for the bugs that they aim at (seed 1103).
`removed-peers`, `rotated-tokens`, `dead-disks` and `wide-keys` at first did not bring out bugs 2, 9, 4 and 72 in it. Each has gained a step, and now does (seed 2102):

| scenario | what it gained | on 5201993 |
| --- | --- | --- |
| `removed-peers` | the peer starts by a seed that has not heard of its removal, and is then one of only 14 that take appends in its new cell | 9 fragments are left with four peers out |
| `rotated-tokens` | a second token sends the producer's next sequence, and a successor other rows under its latest | both get 200, and the owner's 16 rows are acknowledged as 1 |
| `dead-disks` | a disk dies while nothing is written, and four more peers go once status shows nothing degraded | the table cannot be read |
| `wide-keys` | a table of eight families, grouped by each seven of them | no answer in 60 s |

The other new scenarios were not run on it.

## The corrections to `bad-loads` and `refusals`, reviewed

By one who had written neither them nor the code.

**`bad-loads` is sound.** Promise 71 says "just the rows before it", which could mean all of them. Its source says "the first so many rows stored and no others, says how many", and
the brief says nothing of `load`. The scenario demands that, and the most that whole appends allow. It did not check that the file is named, a change in the last row that was sent, or `--bad-rows`. Now it does.

**`refusals` is sound, but had dropped a case.** Promise 61 is that a token does no other role's work, not which refusal it gets. But the peer that is asked to revoke itself was no longer tried. It is again:
either refusal will do, and the peer must go on serving. The scenario also checks now that a refused table and a refused token do not exist.

## The corrections to the scenarios of 2102 to 2111, reviewed

By one who had written neither them nor the code.

- **`bodies` is sound.** It sends the same values and the same four sizes as before.
- **`privacy` is sound.** The quicker search finds the same values. It now also searches the memory of the other peers right after the appends.
- **`strangers` was less strict.** The peer's words could be anywhere in its log, and a catalog file that it deleted counted as left alone. Both are mended. Going from 20 peers to 32 had stepped round bug 73, so `strangers-among-few` runs it on 20 again.
- **`invitations` was less strict.** An invitation could fail on a mended cluster for any reason, and any failure passed for a refusal. Now it must be refused as used within 60 s, after one success at most, and again after the blackout.
- **`stolen-peer` was less strict.** It had gone from any greeting to one call, which left out the call that peers do answer. It came to the paused peer 6 s after that woke, did not see that the restarted ones listened, and stopped before the network healed.
  Now the thief makes both calls to all five, from before they start until they have caught up. A bare hello is still not held against a peer that has not heard.
- **The refused `recover`** in `recover-after-restarts`, `recover-after-rollbacks` and `recover-with-a-twin` is allowed. In each, nine voters still run and can commit, and promise 53 has it refused while there is a majority.
  But any error, or no reply, passed for that refusal. Now it must say that too few peers answer.

## Changes to tests up to 0e360f1, reviewed

By reading, by one who had written neither them nor the code.

- **The sizes of quorums in `panel.rs` are sound.** The new numbers follow from a lease of over half. The test of how quorums meet is stricter: it holds from 16 arbiters on, not 17, and for two leases too.
- **`test_four_peers_that_run_on_both_sides...` is as strict.** It still stands on both sides of the bound, which has moved by one: 15 of 24 are refused, and 16 recover. That the twelve who are left have no lease is not checked there,
  but in `panel.rs`, and for nine of 18 in `test_voters_on_both_sides.py`.
- **`test_voters_on_both_sides.py` is stricter.** Copied disks on 18 peers must now pass, and 14 peers are a new case that is expected to fail. It checks no read if the second side commits nothing, which is a right outcome too.
- **The catalog tests' first table** may now be proposed again after `NoQuorum`, and may exist only then. That is set-up, and a client would do the same. These tests no longer notice a first election that outlasts one proposal.
- **`test_recover.py` is as strict.** It waits again for a whole cluster, now after the query and not before it.
- **`test_old_snapshots_and_ddl.py` is stricter.** It checks the first answer and the statement's own snapshot again. The five cases that allowed a refusal now demand the old answer.
- **`strangers`, `invitations`, `stolen-peer` and the refused `recover` are stricter,** and each can fail. The thief's two calls are shown to be answered before the revocation, and an invitation must be refused in so many words.
  The three scenarios in which `recover` is refused do not try what comes after one.
- **`robust` with four spare arbiters ([bug 151](bugs/151-robust-with-a-dead-arbiter.md)) is a truer statement.** The simulation already took `robust` as its leave to destroy more peers, and must still see it come true.
  So it does destroy them some seconds later, but what it leaves out has five peers away at a blackout, and promise 27 covers four. With just 13 peers up `robust` is still untrue, which a run showed.

## What changed in the judge

It is stricter in that an answer must rest on the tables and the view that its snapshot had, in every scenario, and in that the table with a retention is always read over PostgreSQL too.

It also accepts one refusal that it did not at 5201993: `unknown_table` at a snapshot at which the table did not exist. At f3b1eb3 it accepted the same of a view that had been
replaced since, which was less than promise 18 says. Such a view now answers with its old text ([bug 21](bugs/21-names-at-old-snapshots.md)), and the judge demands that.
Three more tamperings in the self-test hold the judge to just that much.

## Not checked

[The check's README](../tools/promises/README.md#what-is-checked-only-in-part) says what is checked only in part, and why. Of the bugs that are still open, scenarios aim only at 53, 73, 265 and 285.

## While version 3 was made

The runs on fcf4b059 and after it are whole.

| code | seed | passed | failed |
| --- | --- | --- | --- |
| ce086e79 | 637842 | 140 | `machines` was bug 1215. `forced:cuts` was probably 1261. `reset-retention` sent a purge without `AS OF` |
| addeeaab and a little later | 609385 | 22, with those three | `stolen-peer` could not be set up, since its thief said the hello of version 2 |
| 58b8d110 | 462421 | 15 | `stolen-peer`, now set up, shows bug 53 |
| fcf4b059 | 629019 | 203 of 208, with about 300,000 answers judged | Five could not be set up, as below |
| f17558dd | 166939 | 207 of 208, with about 298,000 answers judged | `backup` never reached its restore, as below |
| 28f0fe34 | 228123 | 206 of 208 | `given-up-rows` and `forced:upgrade-and-recover`, which the checker traced to faults of the check ([bug 1661](bugs/1661-false-alarms-of-the-promise-check.md)) |

`clocks` and `clocks-alone` asked `now()` whether one peer's clock was wrong, which it has not told since bug 1035. They now read the date of its reply.
The three `forced:upgrade` scenarios awaited a fold, which since bug 1032 comes only after `finalize`. They now finalize first.
All five then passed on that seed, with a slightly later binary. `stolen-peer` passes only since one of its checks, which no fix can meet, became a note of bug 53.

`backup` killed every peer, and then waited for the clients to finish their steps. On seed 166939 one had sent a `DROP ROLLUP` 9 ms before the kill, and repeats it until it is answered.
The scenario now lets them finish first, as it does before it takes the backup. It passes on that seed, with the same peers.

The simulation once lost commits in 5% of its seeds, and the product was not at fault. Every peer had got an empty `catalog/log` (bug 1003).
The nemesis took that for a voter that had rejoined, and spoilt four more disks, which made five. It now waits for a log with content.
