# 1036. `CREATE TABLE AS` drops a time's zone

**Fixed.** An independent tester of an analyst's work found a local day's traffic on the day before.

**Cause.** The column became a `TIMESTAMP`, which `AT TIME ZONE` shifts the other way.

**Fix.** The statement is `unsupported`, unless it casts the column or writes its type.

**Cost.** A statement that stores `now()` or a local day in a new table needs a cast.

**Tests.** `tests/times/test_stored_local_days.py`.
