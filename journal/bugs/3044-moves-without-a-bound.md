# 3044. Moves had no bound, so a region's outage filled the voters

**Fixed.** An independent review of the scale found it by reading b1d9199f. 80fad5c5 had 13,084 moves under way against a cap of 2,048.

**Cause.** A detector began 128 moves a round, however many were under way.

**Fix.** [One budget for the fleet](../budget-of-moves.md), which has the figures and the cost. It has not been run on a real fleet.

**Tests.** `crates/records/src/state/tests/budget.rs`.
