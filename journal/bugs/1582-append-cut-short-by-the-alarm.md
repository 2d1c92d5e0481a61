# 1582. An append that the alarm cut short is in its table and among the given-up rows

**Partly fixed.** An independent tester of the operator's tools found it. The client had sent each once, and got an acknowledgement.

**Cause.** The alarm raises every group's floor, so the writer makes a second attempt. A search lists only the pieces from before the alarm. So it found the first attempt, and nothing of the one that committed.
Also, since [bug 1404](1404-forgotten-rows-that-a-search-missed.md) a search after the alarm passed over the lists of disowned pieces.

**Fix.** A writer disowns its attempts from before the alarm if a later one has committed, and the search heeds those lists. It first waits, for up to 15 s a peer, for the appends that were running at the alarm.

**Cost.** Each such append waits for five more syncs.

**What is left.** After the alarm for lost commits, the given-up rows can have an append that its table has too, if the peer that was writing it was paused or cut off during the search. **Meanwhile.** Compare the two before you count them together.

**Tests.** The two whose names end in `is_in_one_table`, of which the second shows what is left, in `recovery/test_salvage_after_the_alarm.py`.
