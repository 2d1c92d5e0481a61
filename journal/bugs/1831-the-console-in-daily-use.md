# 1831. The console shut its user out in an outage, drew a key, and hid mistakes and digits

**Fixed.** A user found four faults.

| fault | cause | fix |
| --- | --- | --- |
| Without a quorum, a reload forgot the token | Any error signed out | A 503 opens the cluster page |
| `subscriber_id, switch_id, sum(bytes)` drew `switch_id`, and a time after the sum gave no chart | Keys were the fewest first columns that told the rows apart | A table's own column in a statement that groups is a key, and a key may come after a measure |
| A mistake's place was counted from the selection, or from `EXPLAIN` | The peer's count was shown as it was | It is counted in the editor, and the line is shown with a mark. Moving the cursor was rejected, since the next run would then have no selection |
| Four columns were cut off at 1,280 pixels | The table always got half the width | It gets what it needs, and the chart may go below |

**Tests.** `clients/test_the_console_in_daily_use.py`.
