# 68. Feeders that cannot reach the voters stop their cell

**Fixed.**

**How it showed.** The links between a cell's three feeders and the voters dropped every packet. The cell's other peers refused for 40 s, went round them for a moment, and refused again.

**Cause.** A peer kept to any feeder that answered pings, and returned to it as soon as a voter had brought news.

**Fix.** A peer whose request has waited for a second asks its feeders whether most voters have long been silent to them. It does without those that say so, and asks them every 2 s until they no longer do.

**Cost.** If the voters themselves are gone, peers with waiting requests now call them after a few seconds, and not after 30. A query that is relayed by such a feeder can still lose 2.5 s.

**Tests.** `test_feeders_cut_off.py`, and the scenario `feeders-cut-off`.

**Attacked.** The fix was read only. The test's set-up is not left to chance, since voters, cells and feeders follow from the ids. But in one start of three a peer that had gone round its
feeders passed for a fourth one, which would have failed the test. It now waits until that has passed.
