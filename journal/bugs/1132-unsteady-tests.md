# 1132. Tests fail now and then, or skip themselves

**Partly fixed.** A review of the journal found it.

**Cause.** Timing on a crowded machine, and tools that may be missing.

**Fix.** These causes are gone.
- The same test of the alarm as below once never got past its set-up. Its voters' grace of 1 s let the first leader replace a stopped voter, after which the others rightly wait. That grace now begins at the restart. This cause too was only read.
- `a_voter_that_restarts_too_late_to_save_a_commit_raises_the_alarm` could kill its witness before the word of the commit was on its disk. It now waits for a second commit. A second reader holds that the old test was right, and the gap in the alarm a part of bug 1020. It is left there: closing it would have each reply wait for one more write. That cause was read: 40 repeats did not show the failure again.
- The set-up of `test_deletion_floods_the_voters.py` synced 42,000 fragments on one disk. Its cluster is now in memory.
- Three tests need a cell whose feeders do not vote, and one found none on a busy machine. Who votes depends on who starts first, so a cell's voters now make way in that case. That cause was only read.
- `a_relay_from_outside_the_group_leaves_a_step_to_another_outsider` asked 20 times, within a moment, and needed its root to relay. A root that has had slow pings rightly has another peer relay for up to 4 s.
  Pausing the test's process for 250 ms at a time during the set-up showed that in 3 of 6 runs. The placement was the same in all of 38 runs, and is not the cause. The test now counts 20 queries that the root did relay.
- `test_paged_queries_at_once.py` met [bug 1620](1620-too-large-beside-other-queries.md).
- `test_a_large_table_of_names_is_sent_once_too` once had no cheap query among six. Under load, 7 of 324 repeated queries sent part of the table again, and none of 324 without hedges. So it now asks without them, against the same bound.
- Set-ups assumed that no append takes a detour, all jobs shared one disk, and two tests measured the machine. [steady-tests.md](../steady-tests.md#set-ups-that-a-detour-spoils) has those.
- Three more were faults of the system: bugs [1609](1609-refused-before-its-detour.md), 1610 and 1620.

**What is left.** A few tests fail now and then on a crowded machine. **Meanwhile.** None.

**Tests.** It is a fault of the tests.

**A search of lost slices.** `test_a_search_of_lost_slices_is_exact_and_moves_few_bytes` once moved 6.9 MB against its limit of 6 on a crowded machine, with the right answer. Ten runs by itself passed, as did ten with version 3.
The sieve passes by a member that answers late, so that is the likely cause, but it was not traced. The test now has cores of its own, and the same limit.

**Stand-ins for long strings.** `test_stand_ins_for_long_strings_keep_to_the_limit` checks memory, but its eight queries also need some 90 s of CPU within the client's 45 s.
On a machine with seven times as much work as cores, all eight timed out, with b91493e2 as with the later code. The test now has eight cores of its own, and the same limits.
That such queries all time out on starved cores, where some could have been refused and the rest answered, is a weakness of the program and has not been traced.
