# 3200. Near a full disk, hedges can get a query `too_large`

**Partly fixed.** A run of the tests on crowded cores found it. Each peer had 7 MiB free, of which a query's groups may take half, and one lead's groups took nearly 3.
The query got `too_large` in 2 of 15 runs without mirrors, and in 0 of 36 with `"hedges": false`.

**Cause,** read. A peer that is given a second task, by a hedge, has no room for both. Its `NoDisk` counts towards the five that end a query (`query::failover::Shortages`), though the first lead would have finished.

**Fix.** A rival's fifth `NoDisk` now ends only the rivals, and the batch that they repeat goes on (`query::relay::retry`). That costs nothing.
It is right by reading alone: with three peers stopped for five sixths of the time, the bug showed in 0 of 10 queries both before and after.

**Left to try.** A hedge may write its groups before its peer's own task does, which then has no room, and is no rival. Let a hedge use the disk only while that is not crowded.

**Meanwhile.** Send the query again, or with `"hedges": false`.

**Test.** `ranges/test_ranges_beside_mirrors.py` shows it now and then. Its test of bug 2120 now forbids hedges, with the same disk and rows.
It also waits until the sealed pieces are deleted: one whole run asked before that, and found 2 MiB free.
