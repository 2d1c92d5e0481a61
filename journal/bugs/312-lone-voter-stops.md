# 312. `recover` succeeds, and the catalog stays down

**Fixed.**

**How it showed.** Found by a tester of the fix of [bug 311](311-recover-before-the-first-cells.md). The recovering peer was paused for 3 s just after its catalog had started, or its syncs took 1 s. No voter was ever enlisted, and every request got `no_quorum`.
That breaks promise 52, and is older than that fix.

**Cause.** A leader tends the catalog only while it has lately heard from a quorum. Raft notes that only at an election and when a follower answers, and a lone voter has none. So it had 1.7 s to enlist one.

**Fix.** A voter that is the only one is always in touch (`catalog/src/voter/mod.rs`). It costs nothing.

**Tests.** `test_lone_voter.py`. The fix has not been attacked.
