# 1036. `CREATE TABLE AS` drops a time's zone

**Fixed.** An independent tester of an analyst's work found a local day's traffic on the day before.

The column became a `TIMESTAMP`, which `AT TIME ZONE` shifts the other way. The statement is now `unsupported`, unless it casts the column or writes its type.

Test: tests/times/test_stored_local_days.py.
