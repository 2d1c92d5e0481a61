# Simulating the cluster

## The problem

The bugs that lose rows need several faults at one instant: a power cut between a write and its sync, an old disk during
an election, four losses in the middle of a move. Real processes meet such instants seldom, and never twice. `kill -9` also
spares the page cache, so no test on one machine can see a missing sync.

## What was built

`simulate SEED` runs 14 to 30 real peers on one thread, with only `host` replaced. Each peer has its own paused tokio
runtime, so a pause is not being stepped, and a crash is being dropped. The network is TCP's: a connection delivers in order
or breaks, and a link can be cut one way. A disk keeps through a power loss what POSIX promises, and a random part of the rest.

A run founds a cluster and loads it for 16 or 70 s under a few kinds of fault. Then it must heal. In some runs peers are
then lost for good and replaced. Last, four are destroyed and everything is read back. `promises.rs` judges only what clients
saw. Any number of peers may crash at once, but only four may have lost data, and the cluster's own status says when one stops counting.

Faults at random times mostly miss, so three are aimed: four losses just after an acknowledgement, a bare quorum that
commits and then forgets, while all or some of those who remember are off, and four losses once status shows a move.

A seed replays byte for byte on the same build, and a test checks that. Any change to the peers' timing makes it another
run. So each bug found has a small test of its own, and seed numbers are not kept as regression tests.

## Can it fail?

`tests/plant.py` plants bugs in a copy of the source: ten at first, and [many more since](#one-for-each-new-way-to-delete-or-to-confirm). The seed that catches one must pass without it. The first seven, at 950dd44:

| bug | first seed that catches it | promise broken |
| --- | --- | --- |
| acknowledging at 13 fragments | 3 | durable |
| a skipped sync | 0 | durable |
| decoding replies of different versions | 2 | exact |
| decoding a rollup's reply with raw ones | 0 | exact |
| a hedge counted twice | 5 | exact |
| an old voter voting | 1 | durable |
| a fragment deleted early | 12 | durable |

The last went unseen in 41 seeds while the losses fell at any time in the 2 s after a drain began.

With 13 voters, chance no longer finds an old voter voting, nor a missing fence. `nemesis/old_logs.rs` has a script for each, and one run in 16 plays it.
Both must break `durable`. A run that has lost a commit seldom reaches its end, so that promise then goes by the last census that was answered. Without the fence,
the commit that is lost was made 10 s after its client had gone. So the script asks for a census on each side of the cut, and rows that a query has shown must stay too.
A peer that has seen a lost commit starts afresh, as a real one does. That by itself breaks `one-history`.

On 54a35b7 with the first fix of [bug 420](bugs/420-piece-behind-an-unnoticed-gap.md), 14 of the 15 planted bugs were caught, each within 137 seeds. `no-fence` was not, in 1,000.
Runs did lose a commit with it, and broke `one-history` and `live`. But the leader that is cut off reaches only eight voters, and often only nine fragments, so no census showed the rows, and `durable` held.
Accepting `one-history` would be less strict, since that rests on the peers' own alarm. So the script now also asks a peer that is no voter, and that no cut touches.
Its first census often times out, so that cut lasts 20 s in place of 9. Of 24 runs that were made to play the script, 14 broke `durable` with 9 s, and 21 with 20 s.
Seed 8 now catches `no-fence`, and seed 13 an old voter voting. With nothing planted, the suite's 36 runs that play this script pass, and so did 240 that were made to play it,
from seed 1,000,000, some with `--alter` and `--large`.

Once the relay did all the hedging, the three bugs in queries were planted anew, and caught by seeds 6, 1 and 0. Three more came with
[recovery](lost-log.md) and [ownership](ownership.md):

| bug | first seed that catches it | promise broken |
| --- | --- | --- |
| `recover` keeps uncommitted entries | 0 | live |
| stripes stay open after `recover` | 1 | live |
| another peer's disk is trusted | 3 | durable |

The first went unseen in 200 seeds while the leader was killed just after it had written an entry, probably because that entry was
already on its way. Now the leader is cut off from five voters for a moment first.

### One for each new way to delete or to confirm

Someone who had written none of it read the code that is new since f03f0682 for ways to delete data or to confirm a snapshot. The simulation sent no draft, stored answer or fence at all. `--writers` now does, beside the usual faults,
and reads its answers again at their snapshots when the run ends. It is a mode of its own, so that the other seeds stayed the runs that they were. `--give-up` now also queries a table and appends.

On 3048b5d8 all 52 were caught, each by a seed that passes without the bug. Here is each with its first such seed, and the promise. The 17 new ones are bold.

| way | bugs |
| --- | --- |
| acknowledging, syncing and postmen | ack-at-13 2 `durable`; skipped-sync 0 `durable`; postman-reports-at-13 20 `durable` |
| answers | mixed-versions 3 `exact`; rollup-with-raw 2 `exact`; hedge-twice 0 `exact`; added-nulls-counted 0 `exact` |
| voters, and checkpoints that are patches | old-voter-votes 0 `durable`; no-fence 30 `durable`; **patch-incomplete** 0 `no-panic` |
| moves, also between zones, and the hand-over at a stop | deleted-early 45 `durable`; copied-disk-trusted 2 `durable`; **zone-not-left** 6 `unnoticed`; **stopping-taken-for-removed** 0 `live` |
| what `recover` keeps | uncommitted-kept 16 `live`; **tail-of-four-kept** 16 `live`; stripes-reopened 7 `live`; **recover-purges-the-trash** 4 `replaced` |
| salvage | given-up-pieces-dropped 22 `salvaged`; kept-rows-restored 7 `salvaged`; own-ids-not-salvaged 117 `salvaged`; **spent-lists-removed** 16 `salvaged`; **given-up-purged-unconfirmed** 15 `live` |
| folding | folded-taken-for-gone 0 `durable`; folded-not-repaired 21 `live`; ids-used-again 160 `salvaged`; cut-stripe-folded 7 `live`; run-too-long 2 `exact`; folded-expires-early 0 `exact` |
| expiry | one-clock 0 `never-early`; expired-unnoticed 3 `exact`; trimmed-too-far 32 `exact` |
| the trash and purges | **drop-skips-the-trash** 0 `comes-back`; trash-aged-by-clocks 13 `comes-back`; trash-aged-in-advance 23 `comes-back`; jump-believed 1 `comes-back`; full-disks-purge-all 166 `comes-back`; purge-takes-all 3 `comes-back`; restored-under-the-floor 4 `restores-exactly`; restored-in-the-past 0 `restores-exactly` |
| the arbiters' shares, and work before confirmation | silent-arbiters-counted 0 `given-up`; too-few-shares 0 `given-up`; preview-unconfirmed 0 `given-up`; **early-answer-unconfirmed** 0 `given-up`; **append-unconfirmed** 0 `given-up` |
| replacing a look-up table | **draft-uncounted** 0 `replaced`; **late-part-joins** 0 `replaced`; **versions-purged-by-age** 3 `replaced` |
| `CREATE TABLE AS` | **unfinished-shown** 17 `stored`; **finished-left-in-the-trash** 0 `stored` |
| producers' generations and retries | **generation-ignored** 0 `fenced`; **other-rows-taken-for-a-retry** 2 `fenced` |

The edits and the search were those of `tests/plant.py`, but the build was an incremental one of another copy. Three bugs took over 100 seeds, and CI runs only 40 in the mode of `full-disks-purge-all`.

**Planted bugs rot.** `test_plant.py` shows only that their patterns still match. Three older ones were not caught, and five new ones were not at first:

| bug | seeds that missed it | why | what was changed |
| --- | ---: | --- | --- |
| `no-fence` | 74, and 8 that were made to play its script | A leader that is cut off now gives up after 1.4 s, and the rejoining takes 10 | The script freezes the leader meanwhile, in three plays of four. 6 of 10 such runs then lost a commit |
| `postman-reports-at-13` | 194 | By reading: a writer posts only from its second append on, and a postman refuses letters for a member that it knows to be slow | A script makes a member deaf just before a writer's second append (`nemesis/deaf.rs`) |
| `one-clock` | 45 | By reading: the edit now looks like a jump of the clocks, which holds expiry, and the leader checks the time too | It is planted in both places |
| `versions-purged-by-age`, `given-up-purged-unconfirmed` | 24 each | The leader checks the grounds for a purge again | Likewise. So one such mistake deletes nothing |
| `zone-not-left` | 24 | Probably no zone had five of a group's members | A quarter of the runs put five peers that have pieces into one zone |
| `finished-left-in-the-trash` | 24 | The purge comes after a minute, and few runs last so long | The minute is *staged*: it is 6 s, with the bug on or off. Each table's last answer is now read again |
| a patch that is passed over | 24 | **No short run had ever taken a checkpoint as its log grew,** since that takes 1 MiB. A patch takes 4 MiB of state | Both are staged, and a log keeps 8 old entries for 512. The bug that stays is `patch-incomplete`. With only the staging, 61 seeds kept every promise |

On 28f0fe34, 69 of the 71 planted bugs were caught. The slowest were `forgotten-stripes-discarded` at seed 225, `given-up-pieces-dropped` at 234, `forgotten-pieces-dropped` at 340 and `folded-not-repaired` at 669.
Two were not, in over 640 seeds each. `stripes-reopened` broke no promise. `recover-purges-the-trash` failed some runs, but only by promises that are not its own. Neither was traced.

**What it does not catch.**

| way | why | other tests |
| --- | --- | --- |
| Deleting an expired stripe before it is searched for given-up rows ([bug 780](bugs/780-given-up-rows-behind-expired-ones.md)), or before they are copied | Both were planted, by ignoring `awaits_search` and `is_copied`. Each passed over 35 seeds of `--alter`, and 31 that were made to recover. They were taken out again. Probably the search and the copy come first unless peers are off, and here all are up | `test_given_up_rows_behind_expired_ones.py` |
| A purge that arrives after its table has come back and gone again | Owners send tickets, which refuse it first | `a_late_purge_spares_a_table_that_was_dropped_again` |
| Which dropped or replaced table full disks purge | The checkers excuse any of them once a disk was full | |
| The end of a salvage, by age or by `PURGE TRASH` | Runs restore the rows before they confirm the recovery | `test_given_up_rows.py` |
| The purge after a `CREATE TABLE AS` that failed, and dropping an earlier draft | Both are run, but no bug was planted: neither has rows that a snapshot shows under the name | `tests/summaries`, `test_replacing_lookups.py` |
| Removing a note in `definitions/` | It waits for three minutes | |
| The second check of a token, for a query that began early | Runs revoke no token | |
| Upgrades, and the register of fragments | Runs have one version, and their disks tell no file's version | `tests/versions`, `crates/store/tests/faults` |

## The runs

| code | seeds | failed | why |
| --- | --- | --- | --- |
| the first check of peers lost for good | 860 | 74 | stranded stripes |
| with `stranded` | 1,145 | 19 | 18 counted a stranded stripe as moving, or its rollup as due; 1 old sheets |
| with those two excused | 317 | 1 | old sheets |
| sheets mended | 821 | 0 | |
| with appends sent on a beat | 452 | 2 | a stale sequence |
| all three fixed | 935 | 0 | |
| **all three fixed, seeds 100,000 to 109,999** | **10,000** | **0** | |
| 65b5e05 | 657 | 0 | |
| 582bb55, from seed 200,000 | 1,000 | 1 | a stripe moved from under a query ([faults.md](faults.md)) |
| 055cb62, from seed 200,000 | 2,000 | 0 | |
| 582bb55, seeds 200,000 to 209,999 | 10,000 | 2 | that one, and 203978: see below |
| the same, with moved stripes followed by steps and by the roll call | 10,000 | 1 | 203978 |
| db3f61c without 39e7bf3, from seed 200,000 | 1,000 | 0 | |
| b15ddf4, from seed 300,000 | 2,000 | 0 | |
| **fdb8608, seeds 400,000 to 409,999** | **10,000** | **0** | |
| with sync markers, and in part with the relay's hedging, from seeds 700,000, 710,000 and 720,000 | 1,587 | 2 | voters that had been frozen gave up a live one ([voters.md](voters.md)) |
| with that mended, from seed 730,000 | 170 | 0 | |
| f3b1eb3, mostly with stricter faults and checks, from seeds 2,000,000, 2,010,000 and 2,020,000 | 1,317 | 0 | |
| 9a63eb1, from seed 2,030,000 | 452 | 2 | a rollup that waited for dead peers ([bug 84](bugs/84-untrue-documents.md)); and 2030367 with `--alter`, not traced: reads stopped, with a leader and nine voters alive, once four peers had been replaced, four more had died and three were removed. That code still had the timed lease |
| fd18347, from seed 2,040,000 | 289 | 0 | |
| 09696f3, from seed 5,000,000, some with `--alter` and `--large` | 419 | 0 | |
| 93c71fe, from seed 6,000,000 | 899 | 0 | |
| the first fix of [bug 400](bugs/400-retention-after-recover.md), with `--alter`, from seed 0 | 200 | 4 | rows that had expired in a lost end did not expire again |
| 823ee44, with `--alter`, from seed 8,100,000 | 599 | 1 | a query that waited for slow machines ([bug 416](bugs/416-rebuilt-query-waits-for-the-slow.md)) |
| after the last fixes, the suite's own seeds | 648 | 2 | with `--alter`: 150 is bug 416, and 171 is [bug 418](bugs/418-blackout-just-after-a-loss.md). Both have since been fixed |
| with the first fix of [bug 420](bugs/420-piece-behind-an-unnoticed-gap.md), with `--alter`, from seed 9,000,000 | 1,003 | 0 | |
| 6269ccc: 1,557 from seed 11,000,000, 1,217 with `--alter` from 11,100,000, and 189 with `--large` from 11,200,000 | 2,963 | 0 | |
| a5d66328, from seed 39,000,000, in all modes that it had | 287 | 1 | [bug 920](bugs/920-feeders-shunned-for-too-long.md) |
| the same peers with `--writers`, from seed 0 | 153 | 0 | |
| 3048b5d8, the suite's own runs | 729 | 0 | |
| **3048b5d8, seeds 40,000,000 to 40,001,999:** 700 plain, 600 `--alter`, 200 `--writers`, 150 `--trash`, 100 each of `--large` and `--give-up`, and 50 each of `--alter --large`, `--writers --large` and `--zones`. They had 101,577 acknowledgements, 198,734 answers and 1,246 replacements, in 18,100 s of CPU. A later change to the pace of real sockets is not simulated | **2,000** | **0** | |
| f17558dd, from seed 800,521,000. Time ran out before 2,000 | 1,476 | 4 | [bug 1602](bugs/1602-seeds-that-do-not-finish.md) |
| **28f0fe34, from seed 900,341,320:** 700 plain, 500 `--alter`, 200 each of `--writers` and `--deletions`, 150 `--trash`, 100 each of `--large` and `--give-up`, and 50 `--zones` | **2,000** | **1** | [bug 1660](bugs/1660-hold-after-the-clocks-return.md) |

The first long run had 566,535 acknowledgements, 1,113,764 answers, and 5,014 queries that rightly named lost ranges. It took
18,700 s of CPU, or five minutes on ten machines of eight cores. `simulate 100000 --count 10000` makes such a run on one. With `--large`, 30 peers behave as they would among thousands.
The last had 564,106 acknowledgements, 1,122,065 answers and 4,834 such queries, and took 11,400 s of CPU.

No run has given a wrong answer. One, with a blackout added at its end, lost an acknowledged row ([rotten-length.md](rotten-length.md)), and two lost a commit. A seed then took about 2 s of CPU, and now takes 9 on average. The profile is flat, and
stepping idle peers is about 15% of it, so it was left alone. `tests/run` runs 25 seeds for each core, up to 400.

## What it found

- **Repair can run out of peers while spare ones are alive.** Invariant 1 forbids a second slot of the same rows, and every
  detour and move binds a spare peer to a slot. With 15 to 18 peers, stripes stayed degraded for ever, and nothing said why. The
  rule must stay, so the simulation was wrong to demand repair. Status now counts `stranded` stripes. The simulation demands
  that all others are repaired, and that newcomers then repair the rest. That takes status at its word, so a property test of
  the catalog checks the count against its own record of who has held what.
- **A peer that came back to a home in another slot kept its old sheets of the rollups.** Its replies were refused, as they
  should be, but it never mended them and did not count as lacking. With a few such members a rollup stopped for good. Answers
  stayed right, by the raw routes. Fixed in a6c6535.
- **A stale sequence got `no_quorum` from a healthy cluster.** A proposal counted as sent before when it had only gone to a
  former leader, and the catalog then would not call it stale. Fixed in b0a49e2.
- **And again, with seed 203978.** We first blamed a later sequence that was committed at the same moment. It had been acknowledged
  before the stale one was sent, but the writer's view lagged, so the commit looked older than it. The leader then handed over, the
  commit was sent twice, and the catalog could not rule out that the first had landed. It now looks for the append in the entries of
  the stripes of that span, and answers with the first reply or `stale_sequence`. Only if one of them has been sealed meanwhile is it
  still `no_quorum`. Remembering every commit would close that too, at megabytes for each voter. Fixed in be09ac7, where
  the seed replays to the same instant and gets `stale_sequence`.

- **Peers shunned their feeders for too long** ([bug 920](bugs/920-feeders-shunned-for-too-long.md)).
- **Reads multiply while the voters return.** A few seeds take 100 to 310 s of CPU, where most take 5. One was traced, 39000002 with `--large` on a5d66328. If a voter is silent, a read that waits asks each other voter to read for it,
  and each of those polls all 13. In one second, 62 requests to feeders became 2,760 to voters and 425,000 polls, among 30 peers. No promise was broken, since work takes no time here. What it costs real voters was not measured, and it is not mended.
  f03f0682 has the same request (`ReadInstead`). Asking only two or three voters should end it.

## Does a seed replay elsewhere?

64 seeds of all modes gave the same traffic, byte for byte, on one core as on 20, and with another time zone and locale. A failure also replayed to the millisecond in an incremental build with the planted bugs switched off.
By `strace`, a run reads nothing of its machine but the number of cores, a few settings for the allocator, and its thread's usage, which counts only for a read that took time. Another processor or C library was not tried, and `Dice::scale` uses the library's `powf`.
DataFusion's `debug` lines do change a run, probably since they make hash maps, whose keys are counted on.

So CI's seeds pass or fail with the commit, and not by luck. But any change to the peers draws them all anew, so a fault that one seed in 1,000 shows will fail about half of all commits.

## What it cannot see

- Races between threads: work for another thread runs whole, at a random later time.
- TLS, HTTP, the PostgreSQL protocol, append bodies and tokens. Clients call `Peer` directly.
- Overload and back-pressure: work takes no simulated CPU, and sockets never fill.
- More than two cells, and the feeders of a cluster of over 64 peers. Stripes have hundreds of rows, not 250,000.
- Whether a peer receives a complete record. `crates/peer/tests/privacy` watches for that.

## Beside it

| | | shown able to fail by |
| --- | --- | --- |
| commits against repair | `peer/src/upkeep/model.rs`, 639,780 states | four planted bugs |
| returning voters | `catalog/src/voter/model/`, 40 million states with three to five voters ([voters.md](voters.md#the-model)) | seven planted bugs |

The fuzzers mutate sound inputs at random, with no guidance by coverage: stored files in `store/tests/faults/fuzz.rs`, append
bodies in `front/src/body/tests.rs` and `tests/test_appends.py`, and peers' requests in `peer/tests/privacy/fuzz.rs` and
`net/src/frame.rs`. Replies are not fuzzed, and requests to the catalog are only cut short.
