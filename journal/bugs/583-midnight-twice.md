# 583. A day's bucket in the Azores began after the time itself

**Fixed.**

**How it showed.** `time_bucket('1 day', ts, 'Atlantic/Azores')` was later than `ts` for one hour a year.

**Cause.** Midnight comes twice on that day, and the bucket took the later reading, as `AT TIME ZONE` does.

**Fix.** A bucket of a day or more takes the earlier reading. Moving only that hour would have split the day in two. `date_trunc` keeps PostgreSQL's answer.

A rollup of f03f0682 whose own key or aggregate has such a bucket holds the later start in its sheets, so `rollup::retired` makes that part serve no query, and status names the rollup. The test is whether a bucket of that width
starts within a span that the zone's clocks repeat, in any year up to 2500. A list of zones would have missed buckets of 25 hours in New York. Past years count, since the column may hold any time.

**Tests.** `tests/times/test_midnight_twice.py`, and the tests in `rollup/src/retired.rs`.
