# 1846. A view's times shifted for a reader outside UTC

**Fixed.** A view had `to_timestamp(seconds)::TIMESTAMP AS ts`. From Tokyo, `WHERE ts > now() - INTERVAL '1 hour'` found no rows, where both PostgreSQL and version 3 find the last hour's.

**Cause.** The view made its `TIMESTAMP` by UTC's clocks, and the reader took it for a time in its own zone, since no table's column was in it.

**Fix.** An instant that is cast in UTC gives a `TIMESTAMP` that holds UTC, as a column does. So does `lag` or `lead` with such a default.
A view of another zone gives what `AT TIME ZONE` would, a local time with no zone, and the manual says so.

**Cost.** None.

**Tests.** `tests/times/test_views_read_in_another_zone.py`.
