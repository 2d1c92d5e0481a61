# 416. A rebuilt query waits for four slow machines

**Fixed.**

**How it showed.** Found by the simulation, on 823ee44, with seed 8100035 and `--alter`. Four machines were slow for 8 s. A query at a sound peer that forced the `rebuilt` route got `timeout` after 7.5 s. No answer was wrong. That breaks promise 23.
Seed 150 did the same on 54a35b7. There the four slow machines then went down, and the query still did not end, which was [bug 430](430-query-waits-for-deleted-rows.md).

**Cause.** Those machines answered pings at once, and kept each piece of work waiting for up to 2 s. Such a peer counted only as busy, and in a small round the budget allows one hedge of a busy peer. In both seeds it went to a sound lead whose partner was slow.
Any route can wait like that. The rebuilt one has the most steps in a row.

**Fix.** A peer whose short work has waited over 0.5 s, and three times as long as is usual, is done without like one with a slow disk, free of any budget (`has_slow_machine` in `flow/src/estimate.rs`). Pings carried that wait already. A queue of scans still counts only as busy.

**The simulation changed too.** Its machines kept jobs waiting, but told their peers that the queue was empty, which a real one does not. They now report the wait (`sim/src/process.rs`). The faults, the limits and the checks are the same. That change alone does not mend seed 8100035.

**Cost.** Such a peer's columns are rebuilt while it lags. It also counts as late wherever a slow disk does, so as the catalog's leader it can be voted out while commits wait. This was not measured on a large cluster.

**What it does not see.** Short work that starts at once and then runs slowly shows only when it has taken all of its threads, or if it waits for the disk.

**Tests.** `queries_do_without_four_machines_that_get_no_work_done` in `crates/peer/src/statement/tests.rs`, with real threads, and one in `flow/src/estimate.rs`.
