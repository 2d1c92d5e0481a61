# 84. The documents said untrue things, and some tests expected a failure as if it were right

**Fixed.**

**How it showed.** A review found 24 statements of the README, ARCHITECTURE.md and docs/ that were untrue. Several tests asserted a loss or a leak.

**The cause.** When a check failed, the failure was at times written down as a limit, and the check was changed to expect it. And figures outlived the code that they were measured on.

**The fix.** Most of the statements were promises, and became true as their bugs were fixed. The rest were corrected: the disk that logs take, what a peer's file holds, that crowded
stripes mend themselves, the precision of a stored time, what the tests need, invariant 2, and how far the project is from its scale. Figures from earlier code say so.
A promise that is still broken is no longer listed as "not promised". It keeps its words, and the bug is among the README's known issues.

**The old tests.**

| test | what it let pass | now |
| --- | --- | --- |
| The three `..._raises_the_alarm` in `crates/catalog/tests/faults.rs` | a commit that was lost within four bad disks | They put back eight disks, which is past any promise (bug 1) |
| `test_blind_leads.py` | it demanded a lead that is blind to a measure | No such lead is taken, and the test asks only for the answer (bug 56) |
| `ask_confined` in the fuzzer | a refused `GROUP BY` | Gone: the answer is expected (bug 72) |
| `test_caps.py` | a full peer that a restart takes off the list | `test_full_disk_reports.py` looks for that (bug 80) |
| The digest in `crates/catalog/src/state/tests/log.rs` | it was taken anew under the same version | The version has been raised |
| `aggregates_of_single_rows_do_reveal_them`, and the end of the test after it | they asserted that a record leaks | Three tests that are expected to fail assert that none does. They cover what `forget_what_relays_got` leaves out of the others (bug 57) |
| `at_once` in `test_memory.py` | none of 16 sorts answered, and no body with a long string | `test_large_sorts_together.py` demands an answer, and `test_memory_of_long_strings.py` has such bodies (bugs 51 and 45) |
| `test_many_large_queries_at_once` | all 16 queries got `overloaded`, if one by itself was answered | `at_once` demands an answer from every crowd, of queries or of appends |
| `test_recover.py` | any failure between a recovery and a whole cluster | Two tests ask at once, one of them while seven peers are still dead |
| The simulation's `settled` | an unreadable stripe among the stranded ones, and a pending rollup beside them | None may be unreadable, and no rollup pending ([bug 188](188-rollup-waits-for-dead-members.md)). Stripes are still stranded until newcomers join: that is bug 73, which has its own tests |
| Two checks of health in `crates/net/tests/calls.rs` | a wrong health, if it passed within a minute | They are exact again, on a clock that moves only when the test says so. The third was so already. On a real clock a busy machine does make a peer late |
| `busy_peers_are_waited_for...` in `crates/flow/src/hedge.rs` | any four peers | It names them, and their order |

**What it costs.** Nothing.

**Tests.** `test_known_issues.py` holds the README, these files and the marks on the tests to one list of open bugs. No test can tell whether a sentence is true.
