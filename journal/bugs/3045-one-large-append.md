# 3045. One large append makes grouped queries fail for as long as its rows are kept

**Open.** Independent testers of queries and of the limits both found it, at b1d9199f. After one append of 4 million rows with distinct keys, a top-k gets `too_large` or `overloaded` on an idle cluster. The same rows in 40 appends are answered.

**Cause,** read. An append is never split among stripes, and a task is never shorter than a stripe. One slice's groups then pass a step's 96 MiB.

**Left to try.** No fix has been tried. Cut a task by zones, which also serves the rows that are stored already.

**Meanwhile.** Send at most a million rows at a time.

**Test.** `sizes/test_small_answers_called_too_large.py`.
