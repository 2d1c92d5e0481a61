# 3051. A failure detector carries on a drain that `recover` gave up

**Fixed.** Found by an independent study of unsteady tests. With a voter frozen during `recover`, a test of `test_lost_log.py` failed in 2 of 34 runs, since stripes had moved to a spare for no reason.

**Cause.** The detector kept its list of leaving peers across proposals, and one of those ended after the recovery. A proposal to replace a home could also be on its way, and reach the recovered catalog.

**Fix.** The detector drops its plan at a recovery (`peer::detector`), and the leader refuses the replacement of a home that was born before one (`catalog::warrant`). The state refused such moves already. No command changes its meaning, and it costs nothing.

**Test.** `a_drain_that_was_planned_before_a_recovery_is_not_carried_on`, on whole peers in one process, which takes both ways every time.
