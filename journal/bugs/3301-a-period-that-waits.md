# 3301. Status let a bill go ahead while records of its period were in a spool

**Fixed.** An independent tester of the listeners found it. `since_seconds` was after a period's end, though a waiting flow had ended within it. A listener's fast clock did the same.

**Cause.** A chunk was labelled with its arrival, by its peer's own clock. Its rows are stored under their own times, or corrected ones.

**Fix.** The label has the earliest time that its rows will get. If records came before the peer knew the cluster's time, status subtracts the lead that its clock then proves to have.
A peer that restarts in between, without ever having learned the time, stores those records under its own clock's times, which the label has.

**Cost.** One exporter with a clock far behind makes `since_seconds` as old. The files show that time without their key.

**Test.** `tests/listeners/test_periods_that_wait.py`.
