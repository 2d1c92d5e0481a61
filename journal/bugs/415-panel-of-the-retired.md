# 415. Two restarts soon after a recovery stop the cluster

**Fixed.**

**How it showed.** Found by a tester of the fix of [411](411-recover-passes-over-a-log.md). The kept log listed 12 retired peers as up. Two of the 15 others restarted 2 s after `recover`. Nothing was answered any more, and a second `recover` was refused. That breaks promise 52.

**Cause.** The leader made all 27 arbiters before the retired ones could be marked as down. That panel could spare no restart, and marking them needed it.

**Fix.** A panel does not grow while over four of its new members are silent (`step_towards` in `catalog/src/voter/arbiter.rs`).

**Cost.** Such a change waits until they answer or are marked as down.

**Tests.** `test_two_peers_restart_soon_after_a_recovery` in `test_recover_finds_the_best_log.py`.

**Attacked.** The first fix counted the silent that sat already, so no drain ended while a cell was dead and the cluster had grown. The last test in `test_retiring_peers.py` shows that.
A later tester found the bug again where the retired machines had been replaced, since the panel then did not grow. One with over four silent newcomers is now also refused if it could not spare four more.
The test's case `replaced` shows that.
