# 83. Fetching ahead moves raw values that no query needs

**Fixed.**

With four peers dead, a query of one day of eight moved 3.5 MB, and 7 to 8 MB more moved after its answer. Invariant 2 lets raw values move only of the columns and rows that a job needs.

A stand-in that had rebuilt a column told its cell, and every other stand-in fetched its own stripes of that column. That is removed. A stand-in still keeps what it was sent for a query.

It costs waits while stragglers come and go. It was not measured again; [prefetching.md](../prefetching.md) has one run of each on 140 machines. The p50 and p90 rose from 246 and 528 ms to 289 and 659 for dashboards,
from 362 and 826 to 484 and 1,496 for ad hoc queries, and from 994 and 4,028 to 1,973 and 8,728 for heavy ones. 16 of 800 queries were refused, where none had been.
The published results of runs with stragglers were measured with fetching ahead. The message `rebuild.advice` is gone, and `Show` has lost a field.

`test_a_query_of_one_day_moves_no_values_of_other_days` shows it.

**Attacked.** With four peers dead, a `GROUP BY`, an exact quantile and a top-k each read one day of twelve, and one query of all days timed out. In the 8 s after each, all peers together sent about 25 KB, of 4 to 48 MB before.
