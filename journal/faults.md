# Checking the promises from outside

[docs/promises.md](../docs/promises.md) lists them. The checker here is a black-box audit that shares no code with
Shardcount, and is now in [tools/audit](../tools/audit). It records all that its 6 producers and 5 analysts send and get back, and
then checks the record against each promise, and every answer against its own oracle.

**No run gave a wrong answer or lost an acknowledged row.** Some missed a limit on availability, repair or status, one
client hung, and two simulated runs failed. Others passed the audit's limits, but showed a slow peer or a crowded stripe costing
availability. They are all below.

## On one machine

28 peers, 30 s a run. Ten scenarios: calm, churn, four lost, old disks, empty disks, bit rot, five lost, half lost, blackout,
and bad input. Other work kept the machine's load average as high as 420.

| code | seeds | passed | answers judged | appends | faults |
| --- | --- | --- | --- | --- | --- |
| a44e438 | 1 to 5 | 50 of 50 | 35,037 | 20,508 | 436 |
| 7f80785 | 6 to 10 | 50 of 50 | 30,770 | 19,929 | 417 |
| f4fb823 | 11, 12 | 20 of 20 | 9,819 | 6,230 | 144 |
| a44e438, harder | 1, 2 | 12 of 12 | 6,928 | 4,428 | 157 |
| 582bb55 | 11 to 15 | 50 of 50 | 42,660 | 25,746 | 565 |
| 582bb55, harder | 11 | 12 of 12 | 8,361 | 4,885 | 158 |
| 055cb62 | 16, 17 | 20 of 20 | 15,154 | 9,561 | 191 |
| 055cb62, harder | 16 | 4 of 4 | 2,518 | 1,620 | 60 |
| 43bf137 without 39e7bf3, six scenarios | 31 | 6 of 6 | 4,657 | 2,769 | 105 |
| **fdb8608** | 51 to 55 | **50 of 50** | 65,551 | 38,515 | 718 |
| fdb8608, harder | 51, 52 | 8 of 8 | 9,847 | 6,404 | 125 |
| fdb8608, slow peers | 51, 52 | 8 of 8 | 9,488 | 4,963 | 34 |

Half a minute fills no stripe, so the plain audit says little about sealing, moves and rollups. The harder runs
(`tools/harder_audit.py`) have stripes of 2,000 rows, a grace of 3 s, forced routes, and rollups and tables
dropped under the queries. Two of those on 582bb55 had three cells. The runs with slow peers last 45 s, on 14, 18 and
28 peers. Three that count as healthy, in every other round the leader among them, have a slow link, disk or both, and four others are killed or frozen.

## 5 January 2027: failure domains, the postman and starved peers

Checked on one machine, with crowded cores, by someone who wrote none of it. "Machines" are `host`s on loopback addresses.

| | 49f527e | 107b3c8, after the last fix |
| --- | --- | --- |
| the audit's ten scenarios | 10 of 10 | 10 of 10 |
| earlier rounds' scenarios | 12 of 12 | |
| 60 peers with `large_peers` 0, and 400 more appends a second offered | 16 of 16 | 5 of 5 |
| 520 peers | 3 of 3 | |
| one of 14 or of 6 machines killed or frozen | 4 of 4 | 2 of 2 |
| 20 machines of 3 peers that stall by turns, then four destroyed | 2 of 4 (item 14) | 2 of 2, with a grace too long for repair |
| a restart of all, with the same program and from the last round's | the first passed, the second failed (item 13) | the old files are refused, and unchanged |
| simulation, and with `--large` | 1,000 and 500 seeds, all passed | 500 and 250, all passed |

Under the stalls the last round's program had up to 43 stripes crowded. With one of 14 or of 6 machines gone, appends paused for 2.6 to 5.7 s.

## 4 January 2027, later: the usher, feeders and `host`

Checked on a7d9ac3 by someone who wrote none of it. Earlier passes that evening found (9) and (10).

| | passed | answers judged | appends | faults |
| --- | --- | --- | --- | --- |
| the ten scenarios, ushers struck, and 4 of 18 `host`s wiped or frozen; seed 511 | **12 of 12** | 5,891 | 3,415 | 93 |
| three cells, and two with `--groups-per-day 1`: all but five lost, and ushers and feeders struck; seeds 512, 513 | **22 of 22** | 10,203 | 6,450 | 163 |
| harder, on one to three cells; seeds 514 to 518 | **15 of 15** | 6,476 | 4,035 | 121 |
| 520 peers in four cells: attrition, churn, ushers, feeders | **4 of 4** | 2,293 | 1,433 | 50 |
| simulation, seeds 502,000 to 502,999 | **999 of 1,000** (11) | 112,003 | 57,132 | |
| 20 machines of 3 peers in two cells, 2,400 appends a second | passed, but see (12) | 849 | 579 | |

- **The machines** had the usher frozen and its power cut, four cut off both ways and four one way, the leader killed, and four without power for 26 s.
  They were near their limit: appends took 1 s at the median, and 18% of 20 counts a second got `overloaded`. `bench`'s 150 answers were right, with a p99 of 30 s.
- **On 5fcb7b8 only,** 520 peers also passed a blackout, four lost, half lost, old disks and the leaders' run. The blackout's checker was cut off by our
  own time limit, and its complete history was checked afterwards.
- **Not checked:** the SQL fuzzer, the three-minute query, and faults at 1,000 peers or more, where more silence is borne.

No test changed since 4d385ae was loosened to pass. The gate's, the patience's, the slow reads' and the idle connection's follow a changed rule, and are
as exact. The door's test went with the door. `tests/test_usher.py` fails on the code that had (9).

## 4 January 2027: the stash, relief, the memory budget and a new format

Checked on 237c23a, whose peer is that of 5e41171, by someone who wrote none of it. An earlier pass, on 7440a72, found (8).

| | passed | answers judged | appends | faults |
| --- | --- | --- | --- | --- |
| the ten scenarios, seeds 403 to 406 | **40 of 40** | 30,998 | 16,914 | 413 |
| harder, and aimed at the changes, seeds 402 and 403 | **13 of 13** | 13,060 | 7,884 | 111 |
| simulation, seeds 401,000 to 401,799 and 402,000 to 403,199 | **2,000 of 2,000** | 222,679 | 111,244 | |
| 20 machines, two runs | **2 of 2** | 8,904 | 4,225 | |

- **Relief.** Six times the giver, the taker or both were killed and wiped as a copy began, with up to three others. Every sealed file's
  header was read as it appeared, and no peer ever had two slots of a stripe.
- **The stash.** Its files were flipped, cut, zeroed, swapped, put back or deleted 4,783 times under running peers, and no answer changed.
- **The format.** Clusters written by 68faec8 were stopped, started on the new code, and wiped four peers at a time.
- **Memory.** With 64 MiB a peer, 2.5M rows, and four peers out at a time, 111 large queries agreed with DuckDB, 20 got `overloaded` and 5 timed out.
- **On 7440a72 only,** with 2.6M rows: five to seven were lost with 196 MiB stashed, and all 28 queries named their range. Four clients
  that stopped reading held 168 MiB of one peer for 60 s, while other queries went on. One peer with no room at all failed no query at another root,
  but half of them waited 5 s for it.
- **The machines** had 10M rows loaded by 68faec8, and 700 appends a second. The first run had power lost on two for longer than the grace, frozen peers, the leader
  killed, spoiled stashes, four cut off, a link of 450 ms, and power lost on four. Its longest gaps were 0.36 s for answers and 0.54 s for
  acknowledgements. The second had a blackout, seven cut off, and four wiped. Its long gaps were the two outages. `bench`'s 310 answers were right.

`tests/plant.py` caught all seven bugs. No existing test was weakened since 68faec8. The SQL fuzzer and the three-minute query were no part of this check.

## The check of fdb8608

fdb8608 has late peers, chunked messages, partial repair and slow marks. Someone who wrote none of it read the changes, and made
the runs of its rows above, [10,000 simulated runs](simulation.md), and those below. On b15ddf4, the commit before, the ten
scenarios passed once each, and the runs with slow peers found (6). There too, 13M rows with long strings, and a table of two
families, agreed with DuckDB in 84 of 84 queries on 14 peers, with two or four out and up to two slow. They took up to 28 s when slow
peers were among the ten.

The 20 machines were set up [as before](#on-20-machines), with 50M rows and 700 appends a second. One run of each, in this
order, on one cluster. The audit passed all six and judged 17,751 answers, and `bench`'s 800 were right.

| faults | longest gap: answers, acknowledgements | `bench`'s p99 |
| --- | --- | --- |
| a voter's machine destroyed, and replaced | 0.15 s, 0.45 s | 0.9 s |
| the leader killed 5 times and frozen 5 times | **0.15 s, 0.59 s** | 0.8 s |
| 4 cut off with the leader; power lost on 4; one-way and partial partitions; 4 cut off beside a slow disk, a lossy link and a narrow one | **10.8 s** (7), 1.85 s | 16 s |
| power lost on all, 3 times; split in halves for 20 s | the outages, and up to 3 s more | 29 s |
| 4 cut off beside a link of 200 ms, and then beside one of 200 ms and 50 Mbit/s | 0.79 s, 0.51 s | 9.3 s |
| 3 machines destroyed with the leader, and replaced | 0.25 s, 0.57 s | 4.2 s |

- **Repairing one peer** took 31 s from the machine's end, 15 s of them grace: 203 MiB in about 200 fragments, under load.
- The audit's own clients, who seek out troubled peers, went up to 4.2 s without an answer in the leader's run, and 5.6 s in the last.
- In the last run some stripes stayed degraded until the new machines came, 135 s later.

The SQL fuzzer, the three-minute query and the run with 40 peers a machine were no part of this check. `tests/plant.py` was run
by itself on the same code, and all seven bugs were caught. So was the long query: 191 s, 20 deaths, 2,924 fragments moved, and the
right answer.

## The check before it

582bb55 has one group a peer, turns, the door, and new holes in rollups. Besides its rows above:

| check | result |
| --- | --- |
| the SQL fuzzer, seeds 910,000 to 910,019 | 4,000 of 4,000 agree |
| windows on and beside the ends of hours, days and the years 1 and 9999, with hourly and daily rollups, late and untimed rows, old snapshots, guarded divisions, and 4 peers frozen | 7,680 of 7,680 right |
| 320 large queries, up to 80 at once, half given only 30 or 200 ms, some with 4 peers frozen | 156 right, 164 timed out; then 28 of 28 right, so the line was not left stuck |
| `tests/plant.py` | all seven bugs caught |
| the simulation, seeds 200,000 to 200,999 | **one failed** (5) |
| the simulation on 055cb62, seeds 200,000 to 201,999 | all passed |

The runs of the next two sections were not repeated on this code.

## A three-minute query

`LONG_QUERY_SECONDS=180` with `tests/test_long_query.py`: 28 peers on four cores, appends running, and a peer that dies every
10 s and comes back empty. A calm query scans each row twice, and
one that started over would scan more.

| code | the query took | deaths | fragments moved | scans of a row | answer |
| --- | --- | --- | --- | --- | --- |
| a44e438 | 108 s | 11 | 1,444 | 2.17 | right |
| a44e438 | 263 s | 20 | 5,505 | 2.16 | right |
| f4fb823 | 104, 143, 142 s | 10, 13, 10 | 1,433 to 3,559 | 2.12 to 2.17 | right |
| **223c059, every 10 s** | **292 s** | **30** | 5,625 | 2.17 | right |
| **43bf137 without 39e7bf3, every 10 s** | **208 s** | **21** | 3,314 | 2.10 | right |

The last two rows are one run each, in which no death was over 0.7 s late, and up to five came before status next showed nothing degraded. In
the others a death waited if it would be that fifth, so they came every 13 s in the long run. With 20 peers it was every 17 s. The run
on f4fb823 was stopped after ten minutes, before its query had grown to three. A longer
patience before hedging such a query's legs was written, and dropped, since these runs had no need of it.

## On 20 machines

Virtual machines of one core, whose speeds differ up to twofold, with a peer each and a grace of 15 s. Beside the audit,
`bench` asked and checked a query a second, and appended. Gaps are between successes, of 20 counts and 20 appends a second
sent to random peers and never retried. One run of each.

| code, rows, appends a second | faults | audit | longest gap: answers, acknowledgements |
| --- | --- | --- | --- |
| a44e438, 50M, 2,000 | none | **failed** (1) | 0.17 s, 0.54 s |
| a44e438, 50M, 700 | none | passed | 0.10 s, 0.45 s |
| | the leader killed 5 times and frozen 5 times | passed | **0.21 s, 1.58 s** |
| | power lost on 1 and on 4; 4 cut off, the leader too; one-way and partial partitions; a slow disk; a lossy link | passed | 0.54 s, 2.61 s |
| | 1 machine destroyed, then 3 with the leader | **failed** (2) | 0.32 s, 1.39 s |
| | power lost on all, 4 times; split in halves for 20 s | passed, but see (3) | the outages |
| 7f80785, 10M, 700 | the same blackouts and split | passed | the outages |
| 7f80785, 10M, 2,500 | the leader killed twice and frozen twice; 4 cut off; 1 destroyed | passed | **0.23 s, 0.53 s** |

- The audit's own clients wait for each reply, and seek out troubled peers, where all five analysts can be stuck together. Their
  longest gaps in the two runs that hit the leader were 2.8 and 3.7 s for answers, and 1.6 and 2.2 s for appends.
- **Repairing one peer** took 42 s from the machine's end, 15 s of them grace: 216 MiB in about 850 fragments, under load. With a
  fifth of the rows it took 24 s.
- After a blackout the first answer came 2 to 4 s after the peers were started.
- A peer that has been cut off can answer `range_unavailable` for about 3 s after the network heals, until it has redialled.
- Faults are dear for queries: `bench`'s p99 was 0.8 s calm (of 25 queries), 5.1 s in the leader's run, and 9.8 s in the mixed one.

**40 peers a machine.** With 800 peers on the same machines (7f80785), a listing of all their disks showed 22,910 fragments, and
no two of one stripe on one machine. The 9 voters were on 9. Then a voter's machine lost power. After repair all 1,893 stripes
had 14 fragments on 14 of the other machines, and the one lost voter had been replaced. The audit **failed** (4).

## What failed

1. **Overload.** 16% of the audit's appends were refused with no fault, where it allows 1%. The machines could not take
   2,000 appends a second. The fault runs therefore used 700, until 5bcdf9f made appends cheaper. A rehearsal on one
   crowded machine had failed the same way, with 55% not acknowledged.
2. **Stranded stripes.** With 16 of 20 alive, 212 of 957 stripes stayed degraded. Every living spare had held another slot of
   them in the earlier faults, and may never get a second. They were whole soon after new machines took the dead peers' places, but
   those came too late for the audit. Status now counts such stripes. The same rule keeps stripes from folding back: at rest
   the 3 groups had become 22 after the first faults, stayed 22 through the leader's run, and were 70 after this one. **So in a cell of 20,
   groups are not bounded under churn.** The 800 peers' 116 groups were 128 when last seen. Placement has since changed, and in
   a model of long churn groups are bounded from 35 peers, or 28 if all return ([placement.md](placement.md)). At 20 they still are not.
3. **A client waited 300 s** for an append sent at the instant of a power cut. Nothing closes a connection then, and the
   restarted peer answered the client's pings. `kill -9` cannot show this. The client now sets TCP keepalive, and the same faults
   again left no append hanging.
4. **Saturation.** At 40 peers a core, 17% of queries timed out before any fault, and the leader changed three times. During repair
   80% failed, none succeeded for 28 s, and status briefly called live peers down and 304 stripes unreadable. All 240 answers
   were right. We believe that the cores were simply full, but did not profile them. Roots have since been given a door
   ([overload.md](overload.md)), but this run was not repeated.
5. **A stripe moved from under a query** (seed 200,651). Four peers were destroyed, a stripe left its group, and a fifth member
   dropped its fragment at once, as that seed lingers for 0 ms where the default is 5 minutes. Each stand-in of each lead then
   waited a second for the dead, to find nine fragments, and three queries timed out at 7.5 s. Since 055cb62 a step that is short
   of fragments, and sees that a stripe has moved, sends the relay straight to the new group. The same queries take 1.8 s.
6. **Appends were refused with 14 peers alive** (b15ddf4, 18 peers, four out, three slow): 22 and 48 in two runs, and none was
   acknowledged for 8.4 s. A writer left slow peers out of its detours even when there were no others. Since fdb8608 it keeps them, and
   the same seeds have 2 refusals each, of appends that were under way when the four went, or sent just after.
7. **A link too narrow for its load is a fifth loss.** One machine had 200 ms and 10 Mbit/s, where it otherwise receives 6 to 22. Status
   had it down for nearly all of those 42 s. That did little harm until four others were cut off for 10 s. Then no query succeeded for
   10.8 s: they timed out, or named their range with nine fragments in reach. The audit passed only because it allows 12 s. With the
   delay alone, 168 of 200 queries were answered, as expected with a fifth of the peers cut off. With 50 Mbit/s it was 147, and the link
   filled again. What a needed slow peer receives grows to 33 to 50 Mbit/s, and we did not find out of what. See [bug 71](bugs/71-full-link.md).
8. **Four returning peers stopped the cluster for 20 s** (7440a72, 20 machines; the audit allows 12). All 3,939 answers judged were right.
   A peer that has just started has no view of the catalog. Each request that reached it pulled a whole one, and asked another voter every 10 ms.
   All nine voters rose to 580 to 830 MiB and missed their roll calls. On one machine, 100 requests waiting at each of four peers did the same to
   their memory, on 68faec8 too. Since 5e41171 one pull serves all who wait, and the voters there stay under 170 MiB. The same faults and seed then
   passed on 20 machines, though those were others, and seemed faster.
9. **The usher lost places.** Word that a query had ended was lost if the usher froze for 2.5 s, or its root restarted quickly. After two such faults under 20
   clients every scan got `overloaded`, even alone, and would have until the leases ran out. Since 74224b7 a place is an open call.
10. **Status called a hundred live peers down** (5fcb7b8, 520 peers, crowded cores), in about one answer of three. The peer that was asked had to dial its whole cell
    within a second. Since 046198b it asks the warden. The same seed then passed, on less crowded cores.
11. **Status called the catalog robust while four voters could not write** (seed 502,063). A periodic rewrite had failed on their full disks and ended the logs' writers,
    which Raft learns only with the next entry. On that word four peers were destroyed, and with six voters out the catalog waited for an operator. The code is
    older than 4d385ae. A voter now gives up its seat when its log's writer ends. With that the same 1,000 seeds pass, so do 17 of 17 audits (the ten
    scenarios among them, seeds 521 to 523), and `tests/plant.py` catches all seven bugs.
12. **Four machines off made 7 stripes unreadable,** and one table had no answer for 27 s. Its queries named their range. Stripes had become crowded from the second fault on, when
    19 machines were up. Had those four lost their disks, rows would have been lost. Detours left out so many late peers that they took two on one machine:
    placement preferred other machines, and did not insist. A test even asserted this, since it took "left out" for "down". Now the catalog
    refuses a group that is more crowded than its own record of who is up makes necessary, so the append waits for a late peer instead. Crowded groups are
    also thinned out as soon as a peer elsewhere can take a slot. The test was replaced by three stricter ones (`state/tests/domains.rs`).
13. **A new program replayed an old log into another state** (49f527e, seed 604). The log holds commands, and item 12's fix decides them otherwise. After a clean
    stop 36 stripes had become 23, two were unreadable, and old snapshots silently lacked acknowledged rows. Since 107b3c8 the catalog's files have a new version,
    and a peer refuses older ones. There is no way to carry them over.
14. **A repair still doubles up** (49f527e, seeds 602 and 684): one and two of over 250 stripes, with 18 of 20 machines up, until the other two returned. The promises allow
    it where no other peer may take the slot. In a model with such outages, 281 of 12,348 moves crowded a stripe. All were repairs. 9 had a free peer, and for each of those the next move
    takes it. The check, which allows no crowding at all, still fails on this. We left it so: refusing such a repair would leave the stripe a fragment short, which is never safer.

## Tests that had been changed after failing

Each was checked again by someone who had not changed it.

| test | finding |
| --- | --- |
| crowded groups | The old test demanded a crowded detour while every machine was up. Three of its replacements fail on the old placement. |
| the catalog's faults | Retried commits could add a row, so counts had become "at least", and a double could hide a loss. Retries now name a producer, and counts are exact. |
| hostile statements | It had come to accept syntax errors, which hid that one case never reached its guard. Mended. |
| privacy | A query was changed because it found a real leak. The bare sums are back, excused only for a row alone in its group. |
| even placement | Two tests had been pinned to 2 groups a peer when the default became 1. They now cover both. At 1, of 1,700 peers 1,550 are in one group, 149 in two, and one in none. |
| restarts | The fixture waited for a peer to answer, and so never saw its first answer. The blackout test now checks it. |
| the peer protocol's fuzzer | It let a handler panic, and a long run found 13 places. Those requests are now refused, and any panic fails it. Its choices are seeded, but the requests that it mangles are recorded afresh, so runs differ. Two runs of 80 times the usual length had no panic. |
