# 1088. A zone's outage pauses appends for 8.5 s

**Open.** A review of the documents found it, in a run of 1,000 peers.

**Cause.** Not known. It is not the wait for a detour, as was first thought. With six writers in place of one, `simulate 28 --zones` showed it once in 158 outages, at the commit "Bring the last resort back".
The leader's zone was cut off. All other appends went on after 0.9 s, also at the same peer, and one got `no_quorum` after 5.7 s. So it seems that one proposal, made as the new leader began, was never answered.

**Fix.** None yet. The next step is to log that proposal's way through `catalog::propose` and `steward::entries`, where its copies wait for the first for up to 10 s.

**What is left.** A zone's outage can pause an append for over 5 s. On busy cores a rollout copies fragments and fails queries. **Meanwhile.** Retry.

**Tests.** `tests/sites/test_frozen_zone.py` does the same on 72 real peers, and has not shown it: the longest append took 2.7 s.
