# 310. `recover` falls back to an older state when its last copy of the log fails

**Fixed.**

**How it showed.** Found by a tester of reads. Five silent voters came back while `recover` ran, and appends were acknowledged until its claim. The leader's disk stalled just then. `recover` reported success and gave up no voter,
yet those appends were gone, though twelve living voters had them. That breaks promises 1 and 18.

**Cause.** After its claim a recovery copies the best log once more. It asked only those whose log was the very longest, which under load is the leader alone. After two failures it went on with the copy from before the claim.

**Fix.** Only committed entries are kept, so any log that reaches the highest mark will do. They are tried from the longest down, before the claim too (`catalog/src/voter/overrule.rs`). If none can be copied in three rounds,
and a peer knows of a commit that the earlier copy lacks, `recover` fails and names the peer. The voters that it reports as given up are now those that were silent when the logs were last read.

**Cost.** Such a failure leaves the catalog down until `recover` is run again, as an interrupted one does. Each stalled peer that is tried takes up to 10 s.

**Tests.** `a_recovery_that_cannot_copy_the_longest_log_takes_the_next` and `a_recovery_that_can_copy_no_log_after_its_claim_loses_nothing_unsaid`, in `crates/catalog/tests/faults.rs`.

**Attacked.** Eleven recoveries completed with the leader's disk, four voters' disks or all stalled. None lost an acknowledged append, though some had to be run again. The refusal was not brought about on real processes.
