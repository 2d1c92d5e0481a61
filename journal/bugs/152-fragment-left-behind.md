# 152. A fragment that arrived after its stripe had gone stayed on the disk

**Fixed.**

**How it showed.** In one simulated run with `--alter`, all rows had expired and the catalog had no stripe, but one peer kept a fragment for good. Only a restart would have deleted it.

**Cause.** Upkeep looks at a stripe when the view of it changes, and when one of its own chores ends. A fragment that another peer hands over is installed by neither. If the stripe expired, was dropped or moved on
while the file was written, upkeep had already looked and found nothing. Likewise a reader could join the pieces of a stripe that came and went between two of upkeep's views, and they stayed in the log.

**Fix.** The store notes every stripe of which it gains something, whoever brings it, and upkeep looks at those at its next tick.

**Cost.** None.

**Tests.** `a_fragment_that_is_installed_after_its_stripe_has_gone_is_deleted`, in `peer/src/upkeep/tests.rs`, and the simulation.
