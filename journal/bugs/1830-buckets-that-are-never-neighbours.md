# 1830. A chart joined buckets that were never neighbours

**Fixed.** Hourly sums for 00:00, 02:00 and 04:00 were joined by a line through the hours without rows.

**Cause.** The buckets' width was guessed from the least distance between them.

**Fix.** It is read from the statement's `date_trunc`, `date_bin` or `time_bucket`, and is a day for other dates. Of several, the narrowest counts. If it is unknown, only points are drawn.

**Cost.** A view's buckets get no line, nor do hours that are made of five-minute sums.

**Tests.** `test_buckets_that_are_never_neighbours_are_not_joined` in `clients/test_the_console_does_not_mislead.py`.
