# 271. `approx_top_k` at one snapshot changes once a rollup is built

**Fixed.**

**How it showed.** Found by a tester of answers. Of a million rows with 20,000 equally likely values, the same statement at the same snapshot listed other values after `CREATE ROLLUP`. That breaks promises 18 and 45.

**Cause.** The list was chosen among the values that some task had named, and those depend on how the rows are cut into tasks and into a rollup's cells.

**Fix.** The answer is defined by the rows alone: the truly heaviest values, with ties broken by a hash, and with the weights of the count-min sketch, which is linear.
Tasks now send the exact weights of the values that they name, and rollups keep them. Those give each value a least and a most that it can weigh. If the last of the list at its least beats every other value at its most, the list is proved.
Otherwise the root counts that group's distinct values in a second job, a page at a time (`aggregate/src/finish/heaviest.rs`). Exact weights would have been simpler, but a rollup would then fail to answer for any value that is heavy in only some hours.

**Cost.** Where the weights near the end of the list are close, and a task sees over 256 values, the rows are scanned, even with a rollup, and the query costs what `mode` does. The weights are part of the wire format and of a rollup's stored form, where they widen two counters of each name.

**The bound.** It was the loosest of all the groups that the root had looked at. Under `ORDER BY` another aggregate with a `LIMIT`, which groups those are depends on the cut.
Now each group carries its own error, and the bound is the loosest of those that are kept (`aggregate/src/run.rs`). That takes 8 bytes for each group at the root.

**Tests.** `test_heaviest_values.py`, and `approx_top_k_lists_the_truly_heaviest_however_the_rows_are_cut` in `sql/tests/kernels/rounds.rs`.

**Attacked.** Sixteen statements with joins, weights and subtotals kept their rows on 28 peers, through rollups and four peers out. 1.4 million nearly distinct values were answered too.
