# 3286. A listener's `columns` and `fields` rounded decimals, and stored times past the year 9999

**Fixed.** An independent tester of the clients found it. The constant `0.125` became `0.13` in a `DECIMAL(6,2)`, and one exporter's garbage became a time that queries could not handle.

**Cause.** Arrow's cast rounds, and knows no last year.

**Fix.** Such values are left out, and the log names the column, as for any other that does not fit (`additions::cast_exactly`).

**Test.** `test_a_time_past_the_year_9999_and_a_decimal_that_would_be_rounded_are_left_out`.
