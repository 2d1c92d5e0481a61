# 425. Elections do not end while most voters are very slow

**Open.**

**How it showed.** Found by the check of promises, whose `splits`, `clocks`, `clocks-alone` and `storm` failed on a starved machine with a new leader every few seconds. Slow links or disks alone show it too.
With 800 ms between any two peers, there were 25 leaders in 65 s and no append. With syncs of 600 ms, no leader followed one that was killed. No row was lost and no answer was wrong, and it ends with the slowness.
That breaks promises 25 and 27.

**Cause.** Read, and not proven. The timeout of elections is drawn once, from 550 to 850 ms (`catalog/src/voter/mod.rs`), and never grows. It is also the leader's lease, and the time that a candidate waits for votes, which take two syncs.

**Why it is open.** No fix was tried. openraft takes the timeout only when it starts, so a voter would have to leave Raft and join again to lengthen it. A longer one for all would slow every failover.

**Tests.** `test_slow_voters.py`, which is expected to fail.
