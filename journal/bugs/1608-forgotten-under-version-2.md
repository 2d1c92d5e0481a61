# 1608. A given-up append was not restored if version 2 had forgotten its producer

**Limit.** An independent tester who recorded clients under faults found it, from a lead in [bug 1219](1219-first-attempt-restored.md). The same rows were appended under one sequence, before the upgrade and after it, with a `forget-producers` under 5a180357 in between.
A `recover` gave the second up, and the trash had nothing.

**Cause.** The fix of [bug 1015](1015-forgotten-producer-taken-for-a-retry.md) marks a table when producers are forgotten, and version 2 left no mark. So the search took the second append for a retry of the first.

**Fix.** Finalizing marks each table that has had producers forgotten. A second tester showed that this missed those in the trash, so `UNDROP` does it too.
No mark can be made sooner: the effects of version 2 are frozen, and its views say nothing of a forgetting. A writer could give every attempt a hash of its own, but then every unanswered attempt would be restored beside its retry. That was not built.

**Cost.** In those tables, an unanswered attempt whose retry comes after the finalizing can be restored beside it, as in 1219.

**Since then.** An older cluster is [migrated](../migration.md) before it takes an append, so this binary never writes without the mark.

**The limit.** If a binary that acted as version 2 wrote the lost end, an append that repeats the producer, sequence and rows of a kept one has the same pieces as that one's retry. Only the lost entries said whether it was committed anew.
To drop it would lose an acknowledged append in one history, and to call it given up would double an append in the other. So the search keeps it apart as `uncertain` ([receipts](../receipts.md)).

**An attempt to refute it.** A second reader tried to tell the two by the snapshot at which the pieces were born, and by the appends that follow them. A retry may be born at any later snapshot, and the forgetting was only in the lost entries. A later append under a lower sequence would show a forgetting, but not whether this one came before it or after. The limit stands.

**Tests.** `a_table_whose_producers_version_2_forgot_begins_a_new_era_with_version_3` in `records`, and `test_an_append_that_repeats_one_whose_producer_was_forgotten_comes_back` in `golden/test_recover_soon_after_an_upgrade.py`, whose last test shows the limit. That one runs only if `SHARDCOUNT_VERSION_3` names the binary of 80fad5c5.
