# 200. `recover` replaces a catalog that works, and drops what it has just acknowledged

**Fixed.**

**How it showed.** In two ways. A peer whose link to the leader was cut, and no other, recovered a catalog that had all 13 voters. And a recovery that stalled just before its claim, while the missing voters came back,
dropped an append that they had acknowledged meanwhile. Every voter had it, and answered.

**Cause.** A recovery asked only the leader itself whether it could commit. And it chose the state to keep before its claim, though the old voters may go on until their lease ends, 5 s after the claim.

**Fix.** It also tries a proposal, which finds a way round a broken link. And after its claim it looks at the logs once more, and keeps the later state (`catalog/src/voter/overrule.rs`).
Voters that come back in the middle of a recovery are still replaced, but nothing that they know to be committed is lost.

**Cost.** A recovery copies the catalog a third time, and waits up to 2 s more for silent peers.

**Tests.** `test_a_peer_that_cannot_reach_the_leader_does_not_recover_a_catalog_that_works` in `test_after_recover.py`, and `a_recovery_that_stalls_keeps_what_was_acknowledged_meanwhile` in `catalog/tests/faults.rs`.
