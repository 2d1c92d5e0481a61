# 1931. A listener does not find every report that the cluster got

**Fixed.** It was what remained of [bug 1932](1932-wraps-that-only-the-table-showed.md). `bytes` lacked 4 GiB for each wrap that only such a report showed, with no sign.

**Cause.** A listener asked its table once, before it stored a flow's last record. It guessed when to ask, how long to wait and how far to look back, and rows did not say which flow they were of.

**Fix.** Each row with a narrow total names its flow and its report in three further columns. The missing wraps are appended as a row of their own, exactly once, whenever the reports have met in the table.
The three guesses are gone. See [the decision](../totals-that-wrap.md#reports-that-the-listener-lacks).

| case | how it ends |
| --- | --- |
| The other listener stores the report after the last record | The right count |
| The exporter numbers its messages apart for each listener | The right count. Sequence numbers play no part |
| The table lacks columns that name the flow, or has them in other types | The right count. If it cannot get the three columns, flows that may hide a wrap have NULL, and count as `wrapped` |
| The records have no start, and the report is over two hours older | With a `flowId`, the right count. Without one, a total that fell may be a second flow's, so the count is withdrawn, where a single listener stores NULL |
| The report's row was refused, dropped, lost in a crash or has expired | The right count if its listener hears the last record, or a later row of that listener's is there. Otherwise [the limit](1930-a-wrap-that-no-report-shows.md) |
| Another flow has the same ends, start, interfaces, VLAN and direction, and ended earlier | The right count, since the note has the fields that no column has |
| The listener remembers another flow with the same ends and start | The right count, likewise |

**Tests.** `tests/listeners/test_wraps_that_only_the_table_shows.py` has each case, and `collector::wraps::tests` has random orders, listeners and crashes.
