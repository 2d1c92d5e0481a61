# 1021. Status hid a jump of the clocks after a recovery

**Partly fixed.** An independent tester of the tools for operators followed the advice of `shardcount status`, and so confirmed a jump of a year. It gave one reason for a hold. Now it names the jump too.

**Left.** A review of the journal noted that the first reading of a cluster, and a slow drift, are believed with no hold. No fix was tried.

**Test.** `tests/recovery/test_clock_jump_hidden_by_a_recovery.py`.
