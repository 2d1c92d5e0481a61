# 1131. Tests were made looser after they had failed

**Partly fixed.** A review of the journal found eleven.

**Cause.** Their limits were changed where the system should have been.

**Fix.** A second reader, who wrote none of them, judged each from its history. The last column says what was done, or in bold what is still to do.

| test, and its change | was the old test wrong? | what to do |
| --- | --- | --- |
| `test_a_query_of_one_day_moves_no_values_of_other_days` forbids hedges (81b3645b) | **No.** It failed since `network_bytes` left out lost hedges, which was a real fault (bug 82) | Restored: it runs with hedges too, under the same limit |
| `test_repair_during_a_move.py` removes no voter, and starts the emptied ones after `recover` (14beecc8, c6c41c31) | **Yes, in its set-up.** Its loop could run out of peers, and a sound repair could mend the stripe that it needed unreadable. No assertion was dropped, and it now proves that it reaches that state | Keep |
| `simulate --give-up` sleeps 5 s before its cut (ae7ed676) | **Probably, but it was not shown.** `recover` must refuse without over half of the arbiters, and four replies gave that reason. Nobody looked at the panel | Done: in eight more seeds the dice choose the wait, from zero. A refusal is excused only if at most half of a panel can be reached |
| `test_hops_in_a_row.py` went from the median of 9 under the limit plus 1 to the best of 61 under the limit plus 1.5 (e3d6ef1c, 647f0227, 921d43af) | **In part.** A sudden delay rightly sets off hedges, and a commit during the read rightly costs two hops. That explains two more, and not seven. It now passes if 60 of 61 queries are slow | Restored: the median of 31 must be under the limit plus 3, and the best case stays |
| `tools/rollout.py` has larger stripes, and lets whole stripes move after a step (47773484, bea41aa9) | **Yes.** It blamed restarts for moves that a run without restarts has too. Any copy during a step, or of part of a stripe, still fails, and it now also sees a rebuild in place | Keep. Its remaining failures are the system's |
| `test_routing_tables.py` takes the program's pages at the end off the peak (1ffa73b7) | **Yes.** It counted up to 42 MiB of the program's pages as private. But its successor can only err low, so it is not as strict | Done: it also samples `RssAnon` during the queries, against the same 256 MiB |
| `test_folded_stripes.py` awaits the search before it appends (c29f7d28) | **In part.** An attempt in doubt may be salvaged, so the exact count asked too much. But the race went too, and a refused attempt must not come back (bug 1058) | Restored as a second case that appends at once |
| `test_add_column.py` reads 16 MiB of NULLs (81f34b25) | **No.** The limit grew to 40 MiB, and the test was renamed and not enlarged. No failure is recorded | Restored: it reads 391,000 rows with the same memory |
| The simulation's `let_all_expire` waits for the lead that status reports | **Yes.** Time that no peer could count delays expiry by design. But the wait's only bound is the run's length, so a false lead passes | Done: a seed fails if the lead is longer than the time before the last peer got its view, or all clocks last jumped. That bound was widened three times after seeds had failed it: for jumps, for the wait for a view, and from most peers to all, since a detector goes by those that answer. A second reader confirmed the reasons, but found that dead peers counted as starting now, which left no bound. They now count from their last view |
| `Cluster.ask` repeats a change that was taken for late (f9fda589) | **Yes,** for a change that would undo a recent one, since that refusal is documented. But it now hides a needless one everywhere but in `tests/late` | Done: it repeats only the kinds of statement that the manual says can be refused so |
| The fuzzer casts integer sums under a division (cc64ec82) | **Yes.** DuckDB truncated a quotient whose fraction PostgreSQL keeps. Both types are still drawn | Keep |
| The model of folding runs 96 cases, and ran 200 (a62bed99) | **No.** The model had two mistakes, but its count was not one. 96 cases once passed by luck | Restored |
| Most of the promise check keeps its files in memory | **No.** The disk was saturated, but in memory a kill hardly falls within a sync | **Restore** for a release: run the scenarios that kill peers without `--memory`, four at a time |
| Eleven scenarios have cores of their own | **Yes, in its set-up.** Their limits measured other scenarios' use of the CPU. The limits and loads are unchanged | Keep |
| The judge allows 57P01, and `bad_rows` behind the horizon | **Yes.** Both are documented. The first is allowed only from a peer that was told to stop. The second now needs a row that cannot be kept, or a hold or an upgrade, and tamperings check that | Keep |

**What is left.** Most of the promise check keeps its files in memory, where a kill hardly falls within a sync. **Meanwhile.** Run it without `--memory`.

**Tests.** It is a fault of the tests.

A second reader went through every test that version 3 changed. Its objections were met. `test_deletion_floods_the_voters.py` was shown to fail on 5a180357, with 32 refusals and 1.6 million calls for marks.
Both folds are demanded again, `lose_commits` has both orders, and a restore of version 2 runs on the golden cluster. `test_given_up_rows.py` awaits a search by its calls. `test_insert_without_a_quorum.py` makes all ten pauses. The promise check's `upgrade` opens views that f03f0682 really stored.
And the planted bugs of `deletions/late.rs` were run again. One, `late-finds-share-an-age`, was no longer caught: loose pieces had come to wait for silent peers, so the script's first find was late too. It now seals a stripe.

A later second reader had one more objection. The unit test `the_claim_of_a_recovery_is_never_held_back` demanded bug 1400 and was removed, but it also showed that a claim without a log is never doubted. `the_claim_of_a_recovery_is_doubted_only_with_its_log` shows that now, for no log, an older one and the recovery's own.
The runs of `--zones` and `--give-up` have changed, and their planted bugs have not been run again.
