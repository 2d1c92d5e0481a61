# 1115. A lost range in the middle of a table could not be left out

**Fixed.** An independent tester of the promises added `ts NOT BETWEEN` the named range, and got the same `range_unavailable`.

**Cause.** A relay chose its stripes by one window of time, which only a plain range narrows.

**Fix.** It also tries the other filters on each stripe's span, in three-valued logic (`query::relay::times`). It understands comparisons, `IN` and `IS NULL` of the time or its date, under any `AND`, `OR` and `NOT`. That replaces the special case for rows with no time.

**Cost.** Such filters are evaluated once for each stripe. It was not timed.

**Tests.** `durability/test_ranges_left_out.py`.
