# 16. After `recover`, a restarted newcomer deletes the only copies of kept rows

**Fixed.**

Peers had joined and taken over fragments in the end that `recover` gave up. Restarted, they were dealt into another cell, and deleted the fragments.

Dealing took no notice of a peer's disk, and the view of one cell was taken to say that another's stripes were gone.

`Join` now names the cell that the peer has fragments of, and it is admitted there. A peer that is listed in another cell all the same keeps the fragments
until their own cell's members have them (bug 2).

`Join` and the list of waiting peers have one more field, so the catalog's files changed. A removed peer that returns with its fragments goes to its old cell, even if
another is smaller.

Tests: the two on kept rows in `test_after_recover.py`.

**Attacked.** The newcomers were restarted before the recovery too, and after it every peer was, in reverse order. All kept rows stayed readable. A newcomer whose cell `recover` has given up was checked only by reading.
