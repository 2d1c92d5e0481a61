# 2102. A companion outlived its table's rows unnoticed

**Fixed.** A [companion](../counts-without-a-column.md) has the addresses of flows. It kept them past its table's retention, and past the table's drop. The only sign was one line in the log of the peer that had it made.

**Fix.** Status and `/metrics/cluster` name or count each companion whose retention is longer than its table's, or whose table is gone or is a later one.

**Rejected.** The companion could inherit the retention or the drop. But it is known only by its name and columns, so an administrator's own table could then lose rows that nobody had asked to expire.

**Test.** `test_status_names_a_companion_that_outlives_its_tables_rows` in `listeners/test_companion_tables.py`.
