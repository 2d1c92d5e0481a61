# 3072. Rollups are abandoned or useless

**Open.** Independent testers of the manual and of queries found these at b1d9199f. No answer is wrong. The causes were read, and no fix has been tried.

| rollup | cause |
| --- | --- |
| The one that `EXPLAIN` advises for `approx_top_k` over 20,000 addresses is abandoned for too many keys | The census caps the named values at 4,096, but each bucket names others |
| The one that it advises for a `FILTER` with `now()` never serves | It has that instant as a constant |
| One value of 240 bytes has a rollup of `approx_top_k` abandoned, and status blames a cast | A counter's name holds 239 bytes |

One sender's garbage no longer ends a rollup: it [passes over](../passing-over.md) those stripes.

**Meanwhile.** Drop the rollup, or declare an exact one.

**Test.** `summaries/test_rollup_of_heaviest_long_values.py` has the last.
