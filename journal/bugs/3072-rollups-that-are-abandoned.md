# 3072. Rollups are abandoned or useless

**Fixed.** Independent testers of the manual and of queries found these at b1d9199f. No answer was wrong.

**One value of 240 bytes had a rollup of `approx_top_k` abandoned,** since a counter's name holds 239. Such a value now goes unnamed, and its weight joins the slack, as that of a value which a merger forgets.
If it may belong on the list, nothing is proved, and the rows are scanned. Older versions read those counters rightly.

**The rollup that `EXPLAIN` advised for `approx_top_k` over 20,000 addresses was abandoned for too many keys.** The census capped the named values at 4,096, but each bucket names others. It now counts them all, and advises none.
That errs towards no advice where the same few hundred values lead in every bucket.

**The one that it advised for a `FILTER` with `now()` never served.** It had that instant as a constant, since `now()` is folded when the statement is bound.
`EXPLAIN` now also plans the query 400 days later, and advises only a rollup whose keys and aggregates both plans need. That costs it a second planning. `CREATE ROLLUP` still takes `now()`, as the moment of its creation.

One sender's garbage no longer ends a rollup: it [passes over](../passing-over.md) those stripes.

**Tests.** `summaries/test_rollups_of_heaviest_values.py`, and `test_no_rollup_is_advised_that_would_serve_only_this_moment` in `test_explain.py`.
