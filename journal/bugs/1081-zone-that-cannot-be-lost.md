# 1081. Status says that a zone can be lost, and its loss stops the cluster

**Fixed.** An independent tester of the operator's tools found it.

**Cause.** `can_be_lost` counts neither arbiters nor machines.

**Fix.** Status asks the functions that make the panel and that refuse fragile groups: `Panel::wanted`, `Quorum::Confirm` and `View::takes_appends_without`. It also shows each zone's arbiters.

**Cost.** Status says no for more zones. A zone with half of the arbiters is still needed, which is bug 206.

**Tests.** `tests/sites/test_zones_that_cannot_be_lost.py`. The control of its last test at first never got status's yes. Status was right: only 12 machines were outside the zone, too few for appends. The test now has 18, so that only the arbiters decide.
