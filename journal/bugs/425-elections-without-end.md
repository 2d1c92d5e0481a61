# 425. Elections do not end while most voters are very slow

**Fixed.**

**How it showed.** Found by the check of promises, whose `splits`, `clocks`, `clocks-alone` and `storm` failed on a starved machine with a new leader every few seconds. Slow links or disks alone show it too.
With 800 ms between any two peers, there were 25 leaders in 65 s and no append. With syncs of 600 ms, no leader followed one that was killed. No row was lost and no answer was wrong, and it ends with the slowness.
That breaks promises 25 and 27.

**Cause.** The timeout of elections was drawn once, from 550 to 850 ms, and never grew. It was also the leader's lease, without which openraft takes no write, and the time that a candidate waits for votes, which take two syncs.
Besides, a voter that had once found its leader stalled granted every canvass for the rest of that term: openraft never renews a lease that was given up. That was read in its source, and not shown by a run.

**Fix.** openraft gets a timeout of over 10 s, and `consensus/src/raft/elections.rs` decides when to stand, whom to hear, and when a leader gives up. [elections.md](../elections.md) has the rules, the other options and the figures.

**Cost.** A frozen leader is borne longer while peers are slow, for up to 10 s. A leader that has lost its quorum now steps down, so an election follows every outage of five voters.

**Tests.** Both cases of `test_slow_voters.py`.
