# 242. Losing four large machines stopped the cluster for good

**Fixed.**

**How it showed.** 14 machines ran one peer each, and four ran four. Status said that the catalog was robust. When the four were destroyed every request got `no_quorum`, and `recover` was refused.
Found by a tester of the operator's tools.

**Cause.** Voters and fragments were spread by failure domain, but every peer was an arbiter.

**Fix.** The domains give an arbiter each in turn, and the panel ends where four domains could no longer be spared in a blackout (`Panel::spread`). With too few domains for that, it spares as many as it can.

Status went on counting peers, so with 7 machines of 2 it called the catalog robust. Now `catalog.robust` takes 14 domains, and enough arbiters that answer outside the four largest (`Panels::spare_four_domains`).
The new `catalog.complete` is the same, but counts peers where there are under 14 domains. Stripes are degraded while that is false. So with few machines "degraded" counts peers both for the catalog and
for fragments, as the interface has it, and `catalog.robust` and `stripes.crowded` tell of machines.

**Cost.** With machines of unequal size the panel is smaller, so the small machines weigh more in it. With under 14 machines `robust` is never true, so whatever waited for it there must wait for `complete`, as the alert now does.

**Tests.** `test_machines_of_unequal_size.py`, and two unit tests in `catalog/src/panel.rs`.

**Attacked.** Two clusters answered exactly after losing four machines in a blackout: 13 small machines with one of 12 peers, and 14 with three larger ones. That was before status counted machines.
