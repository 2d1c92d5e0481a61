# 199. The log of a recovery that was lost outranks those of later ones

**Fixed.**

**How it showed.** A recovered catalog was lost in its turn, but for one paused voter, and a second recovery went on from older logs. The voter woke. A third recovery then took its log for the best,
and dropped all that the second catalog had acknowledged, though eight of its voters answered. Before that, voters had left Raft because their leader's log contradicted their own.

**Cause.** Logs rank by their last entry's term. A recovery's *index* leaps past that of every earlier one, which the arbiters remember. But its term leapt only from the logs that answered, so it could be lower than a lost recovery's.

**Fix.** The term is at least the index (`catalog/src/voter/overrule.rs`).

**Cost.** None.

**Tests.** `the_log_of_a_recovery_that_was_lost_does_not_outrank_later_ones`, in `catalog/tests/faults.rs`.
