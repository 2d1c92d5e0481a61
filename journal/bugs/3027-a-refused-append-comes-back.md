# 3027. A refused append comes back as uncertain after `recover`

**Fixed.** Found by an independent tester of the core. Appends that had waited at paused voters got `too_few_peers` when those woke after a `recover`, and up to 31 of 40 were then in the trash.

**Cause.** The writer's pieces were born before the recovery, and its waking started the search again. The search took them before the writer had disowned them, and the members still said that they had listed them.

**Fix.** A member does not say so if its view has a search that may have seen the piece (`append::deliver::disown`). The client then gets `no_quorum`, which leaves the outcome open.
A check at the writer was dropped on paper, since its view may be the last to have the recovery.

**Cost.** Such appends get `no_quorum` in place of a final refusal.

**Test.** `recovery/test_refusals_of_given_up_voters.py`.
