# 3405. In a restored cluster, `recover` preferred the log of a lost recovery to a later one's

**Fixed.** An independent tester of the operator's tools played the history of [199](199-a-lost-recovery-outranks-later-ones.md) in a cluster that had once been restored. The third `recover` dropped what the second catalog had acknowledged, though four of its voters answered. It came with commit 8eae508d, and was in no release.

**Cause.** A recovery's term is at least its index, so that later recoveries rank higher. But a restore takes the terms far above any index, so that bound did nothing, and two recoveries from the same logs began in the same term.

**Fix.** The index is counted from the restore's first term. A recovery adds at least 2^30 to the snapshots' numbers, and a restore has 4,096 terms for each, so the next restore's terms are still higher.

**Cost.** None.

**Test.** `recovery/test_lost_recovery_in_a_restored_cluster.py`.
