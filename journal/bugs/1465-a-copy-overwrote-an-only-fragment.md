# 1465. After `recover`, repair overwrites the only copy of a slot

**Fixed.** An independent tester of the core lost a stripe that had ten sound fragments. In the lost end, a member had taken a dead peer's slot. After `recover` it was given its own slot again while that peer was off.

**Cause.** The fix of [bug 1262](1262-stripe-lost-in-the-simulation.md) kept a misplaced fragment when another was handed over, but not when the peer fetched one itself. There a failed hand-over was ignored, since a rebuild would show that ten others exist.
But the "rebuild" can be a plain copy from the group that the stripe is moving to, or from, which shows nothing.

**Fix.** The store replaces another slot only for a `Replaceable`. It gives one out once it has a synced copy in `displaced/`, and both ways in get theirs there. A copy that may be sound but cannot be read just now is not replaced either, if its slot is known.
Repair does without the copy after a hand-over, and, before an upgrade is finalized, after a true decoding of ten others. A displaced fragment is offered to its slot's members in both groups.
A crash before the new fragment is published leaves the old one twice, and one after it leaves the displaced copy, which is offered again at the start.

**Cost.** A peer keeps two slots of such a stripe until the other slot has a member that is up, and cannot finish a drain meanwhile. With no room for both, its repair waits.

**Tests.** `tests/recovery/test_copy_overwrites_an_only_fragment.py`.
