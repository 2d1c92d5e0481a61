# 1582. An append that the alarm cut short is in its table and among the given-up rows

**Fixed.** An independent tester of the operator's tools found it. The client had sent each once, and got an acknowledgement.

**Cause.** The alarm raises every group's floor, so the writer makes a second attempt. A search lists only the pieces from before the alarm. So it found the first attempt, and nothing of the one that committed.
Also, since [bug 1404](1404-forgotten-rows-that-a-search-missed.md) a search after the alarm passed over the lists of disowned pieces.

**First fix.** A writer disowns its attempts from before the alarm if a later one has committed, and the search heeds those lists. It first waits, for up to 15 s a peer, for the appends that were running at the alarm.

**Cost.** Each such append waits for five more syncs.

**The end of it.** A writer that was paused or cut off during the search could disown nothing. From version 4 a piece is given up only with a [receipt](../receipts.md) of its commit, so its first attempt is kept apart as uncertain.

**Tests.** The two whose names end in `is_in_one_table`, in `recovery/test_salvage_after_the_alarm.py`.
