# 2282. A flow whose packets wrapped to a few was never corrected

**Fixed.** A flow of 2^32 + 1,000 packets and 4.3 TB counted 1 MB after a fail-over, though the table had all its reports.

**Cause.** A last record of under 65,000 packets cannot hide a wrap of its bytes, so it had a short note and was never looked at. But its packets may have wrapped too.

**Fix.** Every last record's note has its totals. A report whose packets are near their wrap is marked, and the sweep looks at the flows with such a mark however they end. Other tables pay no further query.

**Rejected.** Looking at every last record. For an exporter that gives no start, that is a query of all times for each 5,000 flows.

**Test.** `tests/listeners/test_wraps_in_odd_tables.py`.
