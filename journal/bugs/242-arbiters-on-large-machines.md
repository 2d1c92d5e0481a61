# 242. Losing four large machines stopped the cluster for good

**Partly fixed.**

**How it showed.** 14 machines ran one peer each, and four ran four. Status said that the catalog was robust. When the four were destroyed every request got `no_quorum`, and `recover` was refused.
Found by a tester of the operator's tools.

**Cause.** Voters and fragments were spread by failure domain, but every peer was an arbiter.

**Fix.** The domains give an arbiter each in turn, and the panel ends where four domains could no longer be spared in a blackout (`Panel::spread`). With too few domains for that, it spares as many as it can.

**What is left.** `robust` still counts arbiters and voters, not domains. With too few machines it is true, and no stripe is degraded, though the loss of four machines would stop the catalog (promise 73). Only `stripes.crowded` shows it.
No fix was tried: `dev` and the tests wait for `robust` on a single machine, so status would need another field.

**Cost.** With machines of unequal size the panel is smaller, so the small machines weigh more in it.

**Tests.** `test_machines_of_unequal_size.py`, where one is expected to fail, and a unit test in `catalog/src/panel.rs`.

**Attacked.** Two clusters answered exactly after losing four machines in a blackout: 13 small machines with one of 12 peers, and 14 with three larger ones.
