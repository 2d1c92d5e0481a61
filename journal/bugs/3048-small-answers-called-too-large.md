# 3048. Small answers get `too_large`

**Open.** An independent tester of queries, and a review of the known bugs, found these at b1d9199f. The causes were read, and no fix has been tried.

| query | cause |
| --- | --- |
| `mode`, a `HAVING` or a top 10 over strings of 110 to 600 bytes that many groups share, on 400,000 rows | A page is cut with each string counted once. The root refuses it once each group has a copy, and asks for no shorter one |
| An exact quantile of 2 million intervals, strings or quotients | Such values have no word, so all distinct ones go to the root, which holds 32 MiB |
| `count(*)` of a look-up table of 10 million `INT`s | The table is within its 40 MiB, and reading it takes more than a query may |

**Meanwhile.** Group by a hash of the string, and take the quantile of `extract(epoch FROM ...)` or of a `DOUBLE`.

**Test.** `sizes/test_small_answers_called_too_large.py` has the first.
