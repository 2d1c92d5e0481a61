# 1632. Two failure detectors counted one jump of the clocks twice

**Fixed.** An independent checker's seed showed it ([1602](1602-seeds-that-do-not-finish.md)): expiry lagged by 39.8 s in a run that was 40 s old. It has not been shown on real processes.

**Cause.** Broken links gave the cell several detectors, and one recorded a jump of a year. Another then saw that the clocks had gained on its unadjusted time since its own last tick, took that for drift, and added the most that drift may add, 30 s.
That lead stayed when the clocks came back. It could only delay expiry, or add up to a hold.

**Wrong guess.** The catalog had no leader for 12 s, and the checker's bound was suspected. The outage added 8.9 s, since a tick that too few had heard of was taken for a jump. That errs on the safe side, and is well within the bound.

**Fix.** A detector remembers the lead as of its last tick, and takes what others have added since off the gain (`clocks::Drift`). Forgetting the gain after another's tick would have let two detectors hide a drift.

**Cost.** None. If `RESUME EXPIRY` clears the lead between the two ticks, up to 30 s are still counted again.

**Tests.** `a_jump_that_another_detector_has_recorded_is_not_counted_again`.
