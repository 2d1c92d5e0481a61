# Tests that failed now and then

Four of six whole runs had a failure among their 3,444 tests. This entry traces the last one and those that repetition found, and says what was repeated without one.
[quick-ci.md](quick-ci.md) has earlier cases.

## A set-up that was a random walk

`test_repair_during_a_move.py` failed with "p16's cell would have under 14 peers". The test's name suggested lost rows, but the failure was in its set-up, and the stripe had all its 14 fragments.

Both of the file's tests lose the disks of all 13 voters, and the stripe may lose only four fragments by that. So the set-up removed voters that held a fragment, until four were left.
Each removal gives the vote to one peer and the fragment to another, and either may have the other duty already. That grows likelier as the cluster shrinks, and under 23 peers five must have both.
In the failed run, 25 of 40 peers were removed before `remove` refused, as it should. A model that draws all peers evenly runs away in 12% of 20,000 trials.

The set-up now removes no voter, and at most five peers. All voters still lose their logs, but only four lose their fragments. It also asserts on the disks that under ten fragments are left in the stripe's group.
The tests' bodies are unchanged.
With bugs [332](bugs/332-arrived-fragments-unused.md) and [390](bugs/390-drained-with-the-only-copy.md) put back, each test failed in both of its runs.
A successor that is a voter may now restart with its fragment. With that forced, 16 of 16 runs passed.

## Searches that met a loss too many

Three tests of `crates/rebuild/tests/searches` failed, in 5 of 32 runs on four crowded cores. No value was wrong.

| test | what it saw |
| --- | --- |
| a sieve with four members out | no row was ruled out |
| only for a holder that is out | a sieve was used though the holder ran |
| some rows are rebuilt by themselves | 911,971 bytes, where a calm run moves 647,956 |

Each is what a reader should do when a member leaves a ping unanswered for 20 ms: it passes that member over. The tests run 16 peers each, side by side in one process, so a sound member may wait so long for a core.
They assumed that none would. Their peers are now told that the cell is crowded, as its detector would tell them, and so wait two seconds for a ping. All assertions are unchanged, and the frozen member must still be passed over.
Run in turn with the old tests, the new ones passed 20 of 20 times and the old 18 of 20.

We first took the cheapest of four stand-ins for the count of bytes. That would have mended one test of the three, and only made it fail less often.

## A file that is renamed while it is read

`test_records_on_one_disk.py` lists and reads running peers' files just after an append, while they rename the draft of a definition. A missing file would fail the run even under `@open_bug`.
This was found by reading, and never seen. The peers are now frozen meanwhile.

## Lost hedges that passed for other days' values

`test_a_query_of_one_day_moves_no_values_of_other_days` failed in a whole run: the answer reported 3.46 MB, and the peers had sent 6.28, where 6.24 were allowed.
Our first guess was a rollup that was still being built, but the table has none. We then counted bytes and calls in 24 runs. In each, only 50 to 58 kB moved after the answer.
In one, a hedge had a second stand-in rebuild the same day: 62 calls for lanes in place of 36, and 1.35 MB that the answer left out. The failed run's surplus is that of two such hedges.
[The manual](../docs/http.md#asking) says that a short round does not report them, so the test's yardstick was wrong.

The query now forbids hedges. Its faults, its limit and its 15 s of watching are unchanged. In 72 of 72 runs it moved 3.51 to 3.52 MB. [Bug 83](bugs/83-fetching-ahead.md), which added 7 to 8 MB, was not put back to try the test.

## What was repeated

Jobs ran through the scheduler on four cores, packed at least twice as closely as in a whole run, on a machine that was compiling.

| jobs | commit | times each | runs | failures |
| --- | --- | --- | --- | --- |
| of files that mention voters, leaders, drains, stops or `recover` | a5d66328 | 2 | 592 | the random walk, once |
| of the newest files | a5d66328 | 10 | 620 | none |
| of other files that kill or freeze peers | a5d66328 | 2 | 308 | `test_bench_shares.py`, once |
| of all other files | a5d66328 | 3 | 549 | `test_analysts.py`, each time |
| of open bugs | a5d66328 | 5 | 105 | none |
| of faults, after changes to hedges and links | fa1ffe56 | 2 | 428 | `test_routing_tables.py`, each time |
| most Rust binaries that use sockets or real time | a5d66328 | 12 to 60 | | the searches |

The copy of the binary caused the failures that came each time. `test_analysts.py` needs it to be named `shardcount`. `test_routing_tables.py` needs it on a disk: from a tmpfs, 84 MiB of its pages counted as private.
From a disk that test passed 10 of 10 times, with peaks of 171 to 216 MiB against its limit of 256.

`test_bench_shares.py` offers queries at a fixed rate. Its peers got 0.3 cores, and refused 36 of 100 as overloaded, as they should. The test is unchanged, and can fail again on a machine that is as short of cores.

Left out were the 25 black-box jobs that take over 40 s of CPU, the privacy tests, the models and the simulation. Two or three runs of a test do not show a failure that comes once in a hundred.
Taken together they bound the rest only loosely: 2,600 jobs are under four whole runs.

## Mirrors that were still filling

`test_a_query_of_one_day_moves_no_values_of_other_days` failed again: the query needed 2,593,665 bytes, and 7,207,885 moved. The cluster's files showed 61 mirrors, of 4,575,589 bytes, written within 0.31 s after the kill. That is all but 39 kB of the difference.
Mirrors move after a seal whatever is asked, so the test was wrong to count from the seal on. It now waits until all 240 are kept, has the same limit, and also runs without mirrors, where the day is rebuilt.

## A long query whose first pass became cheap

`test_a_long_query_outlasts_its_peers_without_starting_over` counts the rows that are scanned, and takes them for the work. That needs its two passes to cost about the same. Its notes repeated, so [the memo](cliffs.md#the-memo) made the first pass cheap, and the test failed every time.
Its notes now all differ. Its limit, faults and timing are unchanged. Times that each row was scanned, against a limit of 3, and the query's seconds for 100 copies:

| the first pass | b91493e2 | with memos |
| --- | --- | --- |
| costly, of notes that repeat | 2.23; 17 s | **3.29, 3.33, 3.34;** 29 and 23 s, and one run on crowded cores |
| costly, of notes that all differ | 2.22; 20 s | 2.25, 2.27, 2.23; 19, 18 and 22 s |
| cheap by itself | **3.14, 3.17;** 15 and 14 s | **3.17;** 13 s |

With no death and 50 copies, the counts were 2.55 to 3.25 wherever the first pass was cheap, and 2.07 to 2.26 elsewhere. So deaths are not the cause, and a cheap first pass was always done about twice. The likely cause is that a task is cut only when a step proves lengthy, which is then its second. With a memo the repeated pass is no longer free, and this query took a third to two thirds longer. [Bug 85](bugs/85-seen-and-never-traced.md) has that.

## An unanswered piece that was rightly deleted

`test_uncertain_rows_stay_apart_when_a_second_recovery_gives_up_the_first_search` waited in vain for its uncertain rows. Only nine logs still had the piece.
Our first guess was that the writer had been killed before it sent them all. But in 24 repeats of the set-up 13 peers always had it, and in two only seven had it a moment later.

The writer is a member, so its restart raises the group's floor above the unanswered piece. Members may drop such a piece. It stays on their disks only while its log has another that is needed, and this test's new column had sealed all others.
The acknowledged append now comes before the unanswered one, and keeps the logs. All 13 then still had the piece after 3 s, in 8 of 8 repeats. The assertions are unchanged. The other tests that need such a piece have an open stripe, and kept it in 8 of 8 too.

## A probe that filled the cache

The test of `bench --cold` asked whether a file is cached by a read with `RWF_NOWAIT`. That read begins to fetch the page, and got it in 6 of 5,000 tries on a busy machine. `mincore` only looks, and was right in all 5,000, both ways.

## A mirror that was late

`test_a_query_without_a_holder_moves_no_columns` moved 2.5 MB where 1.6 were allowed. On busy cores, 5 of 160 such queries moved 0.67 to 3.2 MB, and the others 0.62. Without hedges all 160 moved 0.62.
A query is right to rebuild what a late peer has, so the test now forbids hedges, against the same bound.

## Margins

We ran the tests that assert a time, a size or a count with pytest's `enable_assertion_pass_hook`, which shows the figures of assertions that pass. That, on crowded cores, found the mirror above and [bug 2441](bugs/2441-a-heavy-bucket-was-copied-four-times.md).
Under `dev` a peer has one thread on a few cores and four on many, so such a run does not show all that a whole one meets.

The nearest of the others, in one run each on two to four cores:

| test | figure | limit |
| --- | --- | --- |
| `test_seals_that_fall_behind.py` | 3,471 unsealed stripes | 4,000 |
| `test_large_stripes_keep_to_the_limit`, three tables | 239 MiB | 256 |
| `test_memory.py` | 214 to 233 MiB | 256 |
| `test_peer_short_of_cpu.py`, 11 runs | 1.2 to 1.7 times as long | 2 |
| stand-ins for long strings | 199 MiB | 256 |
| `test_long_query.py` | each row scanned 2.21 times | 3 |

## Set-ups that a detour spoils

Three runs of CI in a row each failed one or two other tests. The last, in `test_lost_log.py`, assumed that none of its appends would go round a stalled member. Repeating had not found it: it failed 0 of 134 times on crowded cores.
So we force the trigger. `tests/triggers.py` freezes one member for 1.5 s at each cluster's second append. We ran 1,362 of the jobs that take under 30 s of CPU in that way, in memory and on crowded cores, and 27 failed.
24 had met a detour. Two depended on the machine's speed, and one showed [bug 3200](bugs/3200-hedges-fill-a-nearly-full-disk.md). The larger jobs, those with cores of their own, and stalls at other moments were not tried.

| option | why not, or why |
| --- | --- |
| Drain the spare peers while the rows go in | It moves votes and homes, on which most of these tests also depend, and a cell of two homes has no spares to drain. Only the test in `test_lost_log.py` does this, since it needs to know its spare |
| Freeze the spare peers | They are marked down, and may be voters |
| Look for a detour afterwards, and begin again | That is a retry |
| Make every cluster of the tests patient | Every fault test would then try another path than users get |
| **`append_patience_ms`, for the clusters that need it** | An append waits so long for a member that is silent or slow. One that is dead, failing or listed as down is passed by at once, as before. `NO_DETOURS` sets it to 10 s, and no assertion, workload or limit changed |

## Clusters in memory

All jobs shared one disk. While one starved job wrote, a sync took 98 ms on the whole machine, where it usually takes 0.8. A member that is 100 ms behind its fellows is passed by, so other tests' writes caused detours.
The scheduler now mounts a file system in memory for each job, and copies it to the disk if the job fails. A killed process loses nothing from the page cache either, so kills mean what they meant. The tests of lost power and failing disks have ext4 on loop devices, as before.
What is lost is that a kill seldom falls within a sync. The simulation and `crates/store/tests/faults` cover that.

## Two tests that measured the machine

Both are replaced by versions from an independent review, with the same limits.

- `test_hops_in_a_row.py` in two cells left 60 ms for all the work of ten messages. It failed 3 of 9 times beside busy loops. A hop is now 150 ms, and the fewest hops are counted just after a commit.
- The search of lost slices counted work that is rightly done twice when a member is 20 ms late. Its links are now slow while it counts, so peers wait for each other.
