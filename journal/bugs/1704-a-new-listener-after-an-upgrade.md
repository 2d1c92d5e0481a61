# 1704. A listener that is new after an upgrade counts older flows again

**Fixed.** It was found by reasoning, when [totals came to be counted at their flows' ends](../flows-counted-once.md).

**Cause.** Version 3 counted each report of a running flow, so the final total of a flow that ran across the upgrade must not count. A listener knew of the upgrade from its own file, or from a floor below version 4.
With neither, it took the cluster for one that began at version 4.

**Fix.** The catalog keeps the time for each table (`records::changeover`, `peer::changeover`), and the record in the listener's file is gone. Finalizing marks each table that has had a listener, so a table without a mark needs none.

**Cost.** The time is by the cluster's clocks, and so is off by as much as two peers' clocks differ. Until version 4 is final, a batch with a final total costs one more entry in the catalog's log.

**Tests.** `tests/golden/test_listener_without_its_files.py`, and `version_4_marks_a_table_that_has_had_a_listener_and_never_forgets_the_mark`.
