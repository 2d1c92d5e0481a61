# 3302. After `recover`, a companion had some counts twice and lacked others

**Fixed.** An independent tester of the operator's tools found both, with a `recover` that gave up appends of a listener.

**Cause.** Counts go to the companion if their attempt was committed, and that was read from a note that was taken only to rise. A recovery takes it back. A count below the attempt's passed for committed, and an equal one for failed.

**Fix.** Counts are dropped only so that a later attempt's can stand in their place. So where the note may have gone back, an attempt has failed only if a sequel has stored its records (`Spool::is_superseded`).

**Cost.** In a cluster that has ever been recovered, the counts of rows that a crash lost are kept. They count twice if this disk lacks the rows' file and another copy stores it later.

**Test.** `tests/listeners/test_companion_across_recover.py`.
