# 1600. An append that a blackout cut short is listed among an earlier recovery's rows

**Fixed.** A developer found it, when the golden cluster of 5a180357 had one entry too many in its trash, in 3 of about 40 runs on a busy machine. It was the append that had been in flight when that cluster was killed, long after its `recover`.
Its retry goes into the live table, so whoever restored the entry would count it twice.

**Cause.** After a blackout a member withholds its loose pieces until it is sure that the voters forgot nothing ([1020](1020-commits-that-five-voters-forgot.md)). Its inventory passed every withheld piece off as older than the open salvage.
That is right after the alarm for lost commits. But a recovery's salvage stays open for a day, and its search took those pieces too if it came within that moment.

**Wrong guesses.** That folding had rounded a count, and that the clocks' first reading had changed.

**Fix.** Only the alarm's search is told of withheld pieces that are younger than it. It costs nothing.

**Tests.** `a_later_piece_in_doubt_is_listed_only_for_forgotten_commits` in `store`. `golden/test_golden_trash_and_listeners.py` shows it now and then. So did seeds 41 and 88 of the simulation, which are the same runs with the fix, but for that find.
