# 1608. A given-up append was not restored if version 2 had forgotten its producer

**Fixed.** An independent tester who recorded clients under faults found it, from a lead in [bug 1219](1219-first-attempt-restored.md). The same rows were appended under one sequence, before the upgrade and after it, with a `forget-producers` under 5a180357 in between.
A `recover` gave the second up, and the trash had nothing.

**Cause.** The fix of [bug 1015](1015-forgotten-producer-taken-for-a-retry.md) marks a table when producers are forgotten, and version 2 left no mark. So the search took the second append for a retry of the first.

**Fix.** Finalizing marks each table that has had producers forgotten.

**Cost.** In those tables, an unanswered attempt whose retry comes after the finalizing can be restored beside it, as in 1219.

**Tests.** `a_table_whose_producers_version_2_forgot_begins_a_new_era_with_version_3` in `records`. The tester's script needs the program of 5a180357, so it is not in the suite.
