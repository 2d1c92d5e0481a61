# 334. A peer that knew later voters stops a restored cluster

**Open.**

**How it showed.** Found by a tester of the operator's tools. The voters changed after a cold backup. All peers but one were put back to it, and worked on. When that one started, every request got `no_quorum`, and no alarm showed.
No row was lost and no answer was wrong. It breaks promises 25 and 54.

**Cause.** Every peer takes any list of voters with a higher index than its own (`catalog/src/roster.rs`), and then refuses a log that is older than that list.

**Why it is open.** That refusal is what keeps former voters from going on with an old log, which would lose rows with no bad disk at all. A list does not say which history it is from. No fix was tried.

**Tests.** The last of `test_late_voter_after_a_restore.py`, which is expected to fail.
