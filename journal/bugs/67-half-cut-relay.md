# 67. One feeder with some broken links fails a third of all queries

**Fixed.**

A feeder could not reach seven peers of its cell, and all else was sound. Every root that had it relay answered `range_unavailable`, for as long as that lasted.

The root took the first relay's word that stripes were lost, though a relay knows only what it can reach itself.

The root now asks its other relays for a census, all at once. If one finds ten fragments of every stripe, the round is put to it. The same holds for a root that is its own relay.

It costs a query that really has lost rows one more round trip, or up to 2 s if members are frozen. The wait until such a relay had given up on the members was [bug 2050](2050-a-round-hangs-on-its-relay.md).

`test_half_cut_relay.py` and the scenario `half-cut-feeder` show it.

**Attacked.** The fix had a hole. A root asked only its first four relays, and with one cell those are itself and the next three ids. A root that was cut off from its next five peers
answered `range_unavailable` for as long as that lasted. It now also asks another peer of the cell for each relay that it knows to be silent, and one more (`relays::spares`).
The second test of `test_half_cut_relay.py` fails without that.
