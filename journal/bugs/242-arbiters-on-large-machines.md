# 242. Losing four large machines stopped the cluster for good

**Fixed.**

**How it showed.** 14 machines ran one peer each, and four ran four. Status said that the catalog was robust. When the four were destroyed every request got `no_quorum`, and `recover` was refused.
Found by a tester of the operator's tools.

**Cause.** Voters and fragments were spread by failure domain, but every peer was an arbiter.

**Fix.** The domains give an arbiter each in turn, and the panel ends where four domains could no longer be spared in a blackout (`Panel::spread`). With too few domains for that, it spares as many as it can. `robust` still counts arbiters, not domains: such a cluster shows as `crowded`.

**Cost.** With machines of unequal size the panel is smaller, so the small machines weigh more in it.

**Tests.** `test_machines_of_unequal_size.py`, and a unit test in `catalog/src/panel.rs`.
