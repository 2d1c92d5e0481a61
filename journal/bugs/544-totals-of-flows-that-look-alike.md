# 544. Running totals were taken from another flow's, or counted a second time

**Fixed.**

**How it showed.** In a check of the listeners with datagrams made for it. No counter moved in any of these.

| sent | bytes | stored |
| --- | ---: | ---: |
| Two flows that differ only in their next hop, or in a vendor's field | 7,500 | 4,500 |
| A flow whose last packet came within half a second of a report, with no reason for its end | 1,040 | 2,040 |
| Two reports that the network delivered twice | 2,000 | 5,000 |

An exporter that was moved from another listener also had its running flows counted in full.

**Cause.** Only a fixed list of fields was compared. A rule on the times of the flows' ends stood in for the other fields, and was wrong both ways. A listener that had forgotten nothing took every first report for the flow's first.

**Fix.** All fields but measurements are compared, and a report that can be read in two ways is a baseline. See [what a listener keeps](../listeners-across-restarts.md#an-independent-check).

**Cost.** An exporter of totals whose own fields change with every report, and that neither numbers its flows nor gives a reason for a report, gets only baselines after each flow's first report.

**Tests.** `listeners/test_totals_count_once.py`, since totals [count at their end](../flows-counted-once.md). No real exporter of totals was tried.
