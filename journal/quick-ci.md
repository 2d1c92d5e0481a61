# A quick CI

CI took 45 minutes on 32 cores. It ran 2,228 black-box cases on five workers, a file at a time, after the Rust test binaries had run one by one.
The goal was 20 minutes, with no test dropped, weakened or retried.

## What the tests cost

Measured on 10 cores of a 32-core machine whose other cores were busy, so the times are on the high side. CPU time includes every child process.

| | jobs | sum of wall times | CPU time | longest |
| --- | --- | --- | --- | --- |
| black-box tests | about 590 | 11,900 s | 6,550 s | 338 s, nearly all of it sleep that the test is about |
| the simulation | 1 | 514 s | 4,090 s | it tries half as many seeds again from 16 cores on |
| other Rust tests | 38 | 290 s | 500 s | 67 s |

So a black-box job keeps half a core busy, and five workers used under a tenth of the machine. The simulation was guessed at 2 s of CPU a seed, and takes about 9.
On 32 cores the roofline is about 13,000 s of CPU, or 7 minutes, after the build. The longest test sets a floor of 6 minutes.

## What each change gains

| change | gain by itself | how we know |
| --- | --- | --- |
| Many jobs under a budget, in place of five workers | from about 32 minutes to 7.3 | the first is the remainder of the 45; the second is the budget replayed on the measured costs |
| Tests as jobs, not files, and longest first | not measured alone. It lets the 338 s test start at once | |
| The simulation at the lowest priority beside the other jobs | about 3 minutes | reasoned: its 6,000 s of CPU fit into the 40% of the cores that the budget leaves |
| Other Rust binaries as jobs of the same pool | up to 5 minutes | the sum of their wall times on 10 cores; less on 32 |
| pip and apt beside the build | 78 s for pip | measured once. apt had nothing to install |
| Dependencies kept between runs, by `.ci/run` | about 5 minutes, and none on a new machine | a cold build of the binaries took 8 minutes, of which our upper crates took 165 s |

The replay gives 614, 506, 438 and 352 s for a `TEST_LOAD` of 0.4, 0.5, 0.6 and 0.8, with at most 30, 36, 42 and 53 jobs at once.
For 10 cores at 0.8 it gives 1,007 s; the real run, from an earlier record that packed the jobs closer, took 878 s without the simulation's end.
Above 0.6 the simulation would end last, so a higher load adds risk and saves little. On two cores the replay gives 100 minutes.

## A whole run

From a fresh clone with no cached build, on 32 cores, commit ba708e23 took 1,097 s by the wall clock: 416 for the build and 677 for 3,050 tests. The simulation ended last, after 6,279 s of CPU.
So the replay was too hopeful: at the lowest priority the simulation gets less of the machine than the budget leaves on paper. Two tests failed.

- A unit test showed that a jump back was recorded late if only the upper bound of the time was known. The product was mended.
- `test_slow_ticks.py` saw a lead of 27 s. Its run took 33 s by the monotonic clock and 55 s by the wall clock, so the virtual machine's clock had really been set, and the cluster was right to report a jump.
  The test now looks for such a step, and then measures once more on a new cluster. Its assertion is unchanged.

With the dependencies kept, commit 580c9efb took 818 s: 266 for the build, and the rest for 3,142 tests. Two failed, for faults of the product that have been mended.

## Choices

**A process for each job, not pytest-xdist.** xdist hands a worker its next test before the last has ended, so a budget would have to block inside workers.
A process costs 0.3 s to start. In return a job can have its own session, cores and network namespace, its orphans can be counted and ended, and Rust binaries fit the same pool. xdist with a budget was not built.

**A network namespace for each job.** Some tests take a random loopback subnet with fixed ports, and one probes for a free port. Among 40 jobs they would meet now and then.
Firewall rules were in namespaces already, and `mount_image` already waits for a loop device.

**Few tests get cores of their own.** `dev` gives each peer fewer threads on fewer cores, so pinning the tests of memory would weaken them. Five tests are marked: two pin cores, two judge times, and one offers load at a fixed rate.
The others see 24 of 32 cores while those five take turns, which still gives 14 peers four threads each, but larger clusters one fewer.

**Seeds from the code.** A fixed seed would never try anything new, and a random one makes CI differ from the developer's run. A hash of the Rust sources avoids both.

## What failed

- **Far too many jobs.** The first run had no record, and ran up to 24 jobs on 10 cores at 100%. Only two jobs failed for want of CPU. Four large queries passed their timeout of 40 s.
  `bench --rough`, which offers about two cores' worth of load and had less than one, had not ended after 600 s. Alone on four cores the whole test takes 54 s.
- **A record from a crowded run** makes jobs look lighter than they are, since their wall times are stretched. The next run is then crowded too. Take the record from a quiet machine.
- **clippy at the lowest priority** ended only with the build, on 10 cores. On a cold build it might end later, so it has the usual priority.
- The second run met a fault of the product that crowding makes likelier: [bug 560](bugs/560-query-just-after-healing.md).

## `bench` and the baseline

The client had begun to send the key `once` with each change, and the baseline refuses keys that it lacks. So `bench` could not create its tables. It now sends the statement again without the key after just that refusal.
Short runs on 14 peers then had every answer right, against an unoptimised build of 5aca03b and, calm and rough, against f03f0682. A test keeps `bench` to the baseline's requests with a proxy.

## A test that failed once in three runs

`test_a_drain_waits_until_the_only_copy_of_a_fragment_is_handed_over` saw the drain of a frozen peer report no stripes. That looked like a drain that ends too early, and our first guess was a late report of the peer's slot.
With eight copies on four cores it failed 2 times in 48. In one of them 13 peers held the stripe before the drain began, where the set-up means to leave 10: the emptied voters had started before `recover`, and had repaired it.
So the drain was right, and the test's set-up had a race. The emptied peers now start after all others have heard of the recovery, and the set-up asserts that the stripe is unreadable. Under the same load 64 of 64 then passed.

## A query that outran five restarts

`test_drained_peers_are_switched_off_after_five_others_were_away` started five peers and asked at once. It got `range_unavailable` within 70 ms of the first one's start, before the last had logged its own.
Nine holders ran, so the error was true, and the test had probably relied on slower queries. It now waits for the five to answer. Its assertion is unchanged. Other tests also ask just after a restart, and were not examined one by one.

## A fifth find

`test_recover_keeps_those_before_its_cut_and_salvages_the_others` failed once in four whole runs: the trash never had exactly the four given-up appends. The first search made four finds, and a second one two seconds later made a fifth.
The table's answers were right. The test had appended at once after `recover`, to any peer.

We then sent that append to the one peer that had not been restarted, and so still had the old view. In 8 runs of 8 it answered `too_few_peers`, the retry was committed, and the restored table had five appends.
Its surplus had exactly the count and the sum of the refused attempt. That writer's pieces were born before the recovery, so no disk can tell them from an acknowledged append's.
The retry does not settle them, since a batch's id includes the recovery that its writer knows of. Without that, a given-up append that its producer sends again would be missing from the restored table, depending on who came first.

So this is the [known price](salvage.md#where-to-learn-the-rows) of searching the disks, and the test's exact count was wrong. The manual now says that such rows are in both tables.
The test appends after the first search, and `test_an_attempt_from_the_outage_that_is_sent_again_afterwards_is_in_neither_table_twice` tries the moment that it no longer does.

## Half of the cores

With 1,585 jobs, 309 had no record and counted as one core each, though some take four. Most take less, so their records alone would have let a tenth more run at once.
Three whole runs in a row had each had one or two failures, mostly of timing. So `TEST_LOAD` is now 0.5, which is 8% less at once than before, on paper. No test changed with it.
The new rows are from a crowded run that passed, so they are on the light side.
