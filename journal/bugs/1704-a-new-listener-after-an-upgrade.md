# 1704. A listener that is new after an upgrade counts older flows again

**Open.** It was found by reasoning, when [totals came to be counted at their flows' ends](../flows-counted-once.md).

**Cause.** Version 3 counted each report of a running flow, so the final total of a flow that ran across the upgrade must not count. A listener knows of the upgrade from its own file, or from a floor below version 4.
With neither, it takes the cluster for one that began at version 4.

**Why it is open.** The catalog does not know when version 4 became active. Keeping that time for good, for a passage that each cluster makes once, was weighed and not built.
Nor may every new listener leave out the flows that are older than it: that would lose sound counts at each new listener, for ever.

**What is left.** A listener that starts without its files after version 4 is finalized counts the whole total of a flow that an older version had counted in part. **Meanwhile.** Finalize once the flows that ran across the upgrade have ended.

**Tests.** `tests/golden/test_listener_without_its_files.py`.
