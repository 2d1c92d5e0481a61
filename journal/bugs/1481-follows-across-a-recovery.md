# 1481. An append with `follows` was stored behind the gap of a recovery

**Fixed.** An independent tester of the tools for operators paused a peer while it read an append's body. `recover` gave up the append before it. The peer woke and acknowledged the later one.

**Cause.** `follows` was checked once, before the body was read. A restore ends the process after that check, but a recovery does not.

**Fix.** Such an append commits only if there has been no recovery since before its check. Otherwise it gets `no_quorum`, and its retry is checked anew. `unknown_snapshot` would be false if the recovery had kept the earlier append.

**Cost.** One retry, for an append that meets a recovery.

**Tests.** `tests/recovery/test_follows_across_recover.py`.
