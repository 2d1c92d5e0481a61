# 52. Some statements panic, and get `internal`

**Fixed.**

A `RANGE` frame that started after its end, a negative interval in one, `bit_or(x ORDER BY y)` over a look-up table, and `first_value() OVER ()` each panicked inside DataFusion. The peer lived, and the client got `internal`.

DataFusion compares two intervals field by field, passes the keys of an order as further arguments, and does not count a window function's arguments.

Frames are checked in `sql::bind::frame` (bug 31), an order that means nothing is dropped (33), and `sql::syntax::calls` counts arguments (32).

A frame that may start after its end, such as `'1 month' PRECEDING AND '30 days' PRECEDING`, is `unsupported`, where PostgreSQL gives it no rows.

The cases `range_panic`, `order_in_aggregate-bit_or_panics` and `no_argument` of `test_sql_against_postgres.py` show it. That file also fails if any peer has panicked.

**Attacked.** With frames that run backwards, and with zero, negative, NULL and huge arguments of window functions. Nothing panicked.
