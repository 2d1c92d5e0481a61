# 68. Feeders that cannot reach the voters stop their cell

**Fixed.**

**How it showed.** The links between a cell's three feeders and the voters dropped every packet. The cell's other peers refused for 40 s, went round them for a moment, and refused again.

**Cause.** A peer kept to any feeder that answered pings, and returned to it as soon as a voter had brought news.

**Fix.** A peer whose request has waited for a second asks its feeders whether most voters have long been silent to them. It does without those that say so, and asks them every 2 s until they no longer do.

**Cost.** If the voters themselves are gone, peers with waiting requests now call them after a few seconds, and not after 30. Queries that such a feeder should relay can lose 2.5 s each, until it has noticed.

**Tests.** `test_feeders_cut_off.py`, and the scenario `feeders-cut-off`.

**Attacked.** On 42 real peers a cell's three feeders were cut off from the leader, and then from 6, 7 and all 13 voters, for 25 s each, under appends and queries. Up to 7, one query waited for 3 s.
With 13 every query took 7.5 s, for as long as the cut lasted: a root asks a cell's feeders to relay, and each tried for 2.5 s to catch up. A relay that is behind, and knows that it is cut off,
now says so at once. `test_feeders_cut_off.py` demands an answer within 5 s, and fails without that.

The test's set-up is not left to chance, since voters, cells and feeders follow from the ids. But in one start of three a peer that had gone round its
feeders passed for a fourth one, which would have failed the test. It now waits until that has passed.
