# 1088. A zone's outage pauses appends for 8.5 s

**Partly fixed.** A review of the documents found it, in a run of 1,000 peers.

**Cause.** A wait for another peer grows with what is usual, and five peers that fall silent at once make all seem slow for a moment. A proposal that was sent to the old leader in that moment slept for up to 4 s before it first asked who leads.
One that went round the silent leader through another voter never asked. It was not the wait for a detour, nor a copy that waited at the new leader, as was first thought.

**Fix.** A proposal that has waited half a second asks who leads, on either way (`catalog::propose`). With six writers, 10 of 60 seeds of `simulate --zones` had an append of over 3 s, and three had `no_quorum`. Afterwards one of 200 had one of 3.5 s.

The queries that failed among 1,000 peers were on cores that the calm load had filled already. Fewer peers with more to rebuild cannot carry that load, so only less work for each query would help, and that was not tried.
The 13 and 17 fragments that were copied after two steps look like evening out, and were not traced.

**Cost.** While commits take over half a second, each feeder and voter asks one voter twice a second.

**What is left.** If the usual load fills the peers' cores, queries fail during a rollout or a zone's outage. A few fragments may be copied after one. **Meanwhile.** Send fewer queries for that time.

**Tests.** `simulate --zones` now has six writers, and checks each append's time. `tests/sites/test_frozen_zone.py` does the same on 72 real peers, where the pause never showed. Its second test tries what is left, on 24 peers that share a core, and has not shown it yet.
