# 583. A day's bucket in the Azores began after the time itself

**Fixed.**

**How it showed.** `time_bucket('1 day', ts, 'Atlantic/Azores')` was later than `ts` for one hour a year.

**Cause.** Midnight comes twice on that day, and the bucket took the later reading, as `AT TIME ZONE` does.

**Fix.** A bucket of a day or more takes the earlier reading. Moving only that hour would have split the day in two. `date_trunc` keeps PostgreSQL's answer. A stored rollup whose own key is such a bucket keeps the later start for rows that it summed before, until it is created again.

**Tests.** `tests/times/test_midnight_twice.py`.
