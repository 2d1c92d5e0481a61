# The checks that changed last before version 4, read again

A check may be replaced only if it was wrong, and by one as strict. These verdicts are from a reader who wrote none of the changes.

## The check of promises

| check | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `copied_files` | Yes. A peer moves its own records and receipts, and fetches its mirrors again after a restart | For fragments and pieces, yes. **Tightened:** a log's file without its marker passed for having no records |
| `receipted` | Yes. A retry that the new catalog took may have an uncertain earlier attempt | Yes. **Tightened:** what was acknowledged before `recover` now counts whatever `recovered_at` says |
| `has_gone_back` | Yes. Later files that are left under a backup do show lost commits | It excuses every alarm from then on, in that one scenario. The judge still looks for each acknowledged row |
| `joined` | Yes. It found no mirror long enough to test | Stricter: each long file is still tested, and the short ones too |
| `deletions-during-repair` has 36 peers, and had 24 | **Not shown.** A drain took over 120 s. No time is promised, but the cause is only [guessed](version-4-checked.md#every-failure), and bug 73 names only queries | **No.** The checks of rows are the same, but no scenario drained a small cell after so many lost disks. So it has 24 again |

**A wrong guess.** We tried to excuse only an alarm below the first snapshot acknowledged since the backup was put back. That failed at once.
Status gives the lost commit's place in today's numbers, which were 240 ahead of that snapshot. So the number cannot tell an old loss from a new one.

## The tests

| change | verdict |
| --- | --- |
| Open bugs' marks take only `BugShown` | Stricter. A failure of the set-up is no longer excused |
| Shared fixtures, the case `living`, and [the deleted tests](deleted-tests.md) | The fixtures and the case do what the old lines did, and the rest only adds cases. The deleted files were not read a third time |
| One `upgrade` for the tests of versions | Three files now wait for all voters after each restart, and not only after the last. That is gentler, but they assert nothing during the restarts |
| The uncertain piece comes after the acknowledged one | The old set-up let members rightly delete it. The assertions are the same |
| `is_cached` uses `mincore` | The old probe changed what it measured. Both assertions stand |
| The mirrors' test forbids hedges | A hedge may rightly move columns. The bound is the same, but only `test_stand_ins.py` now shows that a query with hedges reads mirrors |
| The slow postman's test runs in memory, on its own cores | Its load and limit are the same, but its machine is easier, so it may not show [bug 2420](bugs/2420-the-post-kept-a-narrow-link-full.md). The test beside it counts letters, and failed on the binary with that bug |
| The schedule's transcripts and random rounds | No expected line changed, and the rounds have more kinds of events |
| Counts go to a table that has got its columns, and not to its companion | The behaviour changed. Both tables are now compared in full |
| The spool's model | Stricter: it runs every copy of the disk, and forgives no record. A planted bug and a test went with the renaming and the waiting that they were about |
| The marks of bugs 1662 and 2289 are gone; a key of status, a file's suffix, and more expressions are added | Stricter, or the same |

## The spool, by random runs

A script sent numbered records to one listener for three minutes a run. It froze or killed all other peers, or left 13. It killed or stopped the listener's peer, also just as the cluster came back.
It copied that peer's disk at each end and while it was frozen, and started it on a random copy. At last it ran every copy with another spool, in random order, and wanted each spooled record once.

| run | copies | records that had to be stored | lost or stored twice |
| --- | ---: | ---: | --- |
| syslog | 70 | 4,371 | none |
| flows whose counts go to a companion | 70 | 1,128 | none |
| beside peers of version 3 | 82 | 5,260 | none |
| with ways back to version 3, then finalized | 72 | 4,549 | none |
| the table is dropped or purged 12 times | 55 | 2,856 | none |
| a spool of 1 MiB, never full | 59 | 3,741 | none |
| the same, overrun at 17 checks | 41 | 2,594 | none, and no more were missing than were shown as dropped or unwritten |
| syslog, before [bug 2289](bugs/2289-a-spool-after-a-run-on-an-older-copy.md) was fixed | 71 | 4,645 | **many lost** |

All those copies were whole. One that lacked a file showed bug 2580. So a second script deleted or cut files of each copy at random, and ran the whole disk among them.
Before that bug's fix it lost 799 records in its first round. After it, 39 copies with syslog lost none, but flows showed bug 2581. With that fixed too, 89 copies stored each count once, and two more runs of the first script passed.
The second script was wrong at first: it threw away a disk that was killed early, with the only copy of some counts. It now runs those too. The model's steps and planted bugs for gaps only add to it.

No run had a `recover`, a loss of power, or two copies running at once.

## The changes for version 5

Someone who wrote none of them read the changes to existing tests from 081e77d6 to 197a1a96. Nothing was run.

| change | verdict |
| --- | --- |
| `test_lost_log.py`, the spare peer | Stricter. It checks every stripe, and the spare must learn of its slots from its disk. The longer grace removes no fault: the test moves fragments by drains |
| `test_hops_in_a_row.py`, one cell | As strict |
| The same, two cells | The same limits in hops, and the median is still taken under load. A little weaker: the fewest hops are counted after one commit with no writers running, and nothing checks that the views lag then. Longer hops allow more milliseconds, which are not its subject. Accepted |
| `test_ends_and_searches.py` | The same bound and answers. The bytes are now counted without hedges and over slow links, so work for late members is left out. That work is intended. The part with frozen peers is unchanged. Accepted |
| `NO_DETOURS` | As strict. In the set-ups read, the faults are kills, failed disks, blocked seals and lost logs, not slow members, and no assertion changed. Given-up rows that took a detour are no longer met by chance |
| `test_salvage_after_the_alarm.py` | As strict. The longer grace keeps the voters that must forget, so the fault happens every time |
| `test_slow_machines.py` on its own cores | As strict. Its limit and slow disks are unchanged |
| Files in memory | Power cuts, rot, and failed or full disks keep file systems of their own, and `bench --cold` stays on disk. Weaker in two ways: a kill seldom falls within a sync, and reads take a branch that only a file system in memory has. `test_passing_read_errors.py` assumes the other branch, and should stay on disk |
| The harness dates retentions | Follows the manual. The tests of undated and late retentions send theirs past the harness, so they are as strict |
| `test_what_waits_for_a_purge.py` | Stricter: a new name and `CREATE TABLE ... WITH` must keep their rows too |
| The simulation and the promise check date retentions | Follows the manual. The simulation no longer sends an undated one. It also draws one more number for each, so the seeds that once failed may play other faults |
| Golden clusters | Stricter: one more release, the gate after a restore, and logs compared with their parts. Counts of expired rows are no longer compared with the old release's, which were wrong (bug 3008), but with the true number. The way back leaves them out |
| Upgrades from each old binary | Stricter, but they run only where those binaries are given |
| The promise check's upgrade | As strict. It now waits for a file of the new format, since mirrors are written later |
| `test_lost_cell.py` | Stricter: the writer's own disk is the emptied one |
| `test_starved_peers.py`, the member that reaches only the relay, `test_host.py`, the scheduler's tests | Stricter: more cases or assertions |
| The console | Stricter: only added cases |
| asyncpg's month and day | Weaker. It now casts its parameters, because without the cast asyncpg outside UTC gets another month or day. That is documented, and is the cost of the fix of bug 3020. But the same result once had the first fix of bug 1039 undone, and no test shows it now |
| Listeners | Stricter. An unknown reason for a flow's end is now counted as a loss, as documented |
| Rust tests of restores, following and the gate | As strict or stricter. The old cases remain, and a blank peer must refuse one more caller |
| `test_known_issues.py` | It reads the README now. Five more bugs need no test, and bug 2600 is still excused though it has one |

Since that reading, `test_passing_read_errors.py` stays on the disk and bug 2600 is no longer excused.
