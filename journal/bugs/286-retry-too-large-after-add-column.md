# 286. After `ADD COLUMN`, the retry of a committed append is `too_large`

**Fixed.**

**How it showed.** Found by a tester of the core. A million rows were committed, and the table got another column. The retry got 413 and the advice to send smaller appends, which would have stored rows twice. That breaks promises 4 and 5.

**Cause.** Rows are measured with all the columns that the table has now, and were refused without a look at the producer's sequence.

**Fix.** If a table has had a column added, a producer's rows are refused as too large or bad only once the catalog has said that their sequence is not committed.

**Cost.** Such a refusal takes a commit, and is `no_quorum` while the catalog is down.

**Tests.** `test_add_column.py::test_a_retry_gets_its_first_reply_once_...`.

**Attacked.** A million gzipped rows that were retried after three added columns got their first reply. Bad or oversized rows under other sequences were rightly refused.
