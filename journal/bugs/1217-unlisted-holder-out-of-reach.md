# 1217. `remove` let a running holder of given-up rows go, at a peer that did not know its address

**Fixed.** A developer found it with a new script of the simulation, which was written to catch a planted bug. It has not been shown on real processes.

**Cause.** The fix of [bug 1323](1323-unlisted-holders-removed.md) asks the unlisted peer what it has. No view has its address, so a peer that had restarted took it for silent, and a silent peer may go.

**Fix.** That peer then has the voters ask, since an unlisted peer that runs keeps calling them.
Refusing every silent, unlisted peer during a search was rejected. The catalog cannot tell it from one that was just removed, so a repeated `remove` would fail.

**Cost.** After a recovery, removing an unlisted peer that is off takes up to two seconds more. It needs version 3 to be active.

**Tests.** `simulate 52 --deletions`, within `no_deletion_takes_rows_that_are_still_needed`.
