# 1130. Two planted bugs that lose rows had been taken out

**Fixed.** A review of the journal found that they were deleted because no seed caught them.

**Cause.** Each needs a recovery, a sealed tail, members that are off or cannot write, and a deletion just then. Chance never brought all that together.

**Fix.** `simulate --deletions` has a script for each guard on deletion. The two bugs are back, with seven more for the guards of bugs 1004, 1005, 1010, 1012 and 1013.

**Cost.** Forty short seeds in CI. CI still only checks that the bugs can be planted, since catching them takes a second build.

**Tests.** `tests/plant.py`, and `no_deletion_takes_rows_that_are_still_needed`.
