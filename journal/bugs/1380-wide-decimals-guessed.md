# 1380. `load --create` made a decimal column that could not hold its file's values

**Fixed.** An independent tester of a table's life loaded Parquet with `DECIMAL(38,18)`, as Spark writes it. The table got `DECIMAL(18,18)`, and the load failed at the first value of 1 or more.

**Cause.** The precision was cut to 18 digits, and the scale was kept.

**Fix.** The scale is kept only if the first append's values leave room for it. Otherwise it follows from those values, with the spare digits shared between both sides of the point. If they need more than 18 digits, the load says so before it makes the table. A `DOUBLE` was rejected, since it would round.

**Cost.** None.

**Tests.** `tests/files/test_wide_decimals.py`.
