# 1707. During an upgrade from version 3, totals are lost until a new binary leads

**Open.** It is what remains of [1705](1705-counts-without-a-column.md).

**Cause.** Before version 4 is active, a total may go only into the `reported_` columns, since an older listener may have counted a part of its flow. A leader of version 3 adds a column only for an administrator, and a listener has no token.

**Why it is open.** Putting such totals into `bytes` counts flows twice. Holding the records fills the queue, and then loses whole rows of every exporter. So does a peer that refuses to start.
Keeping version 3's memory of totals for this one passage would end it, at over 1,000 lines and with that memory's seven bugs.

**What is left.** A new binary's listener loses the counts of totals and of a firewall's connections, while its table lacks the columns and a binary of version 3 leads the catalog. The rows are stored, and counted as `no_column`.
**Meanwhile.** Add the columns first, or replace the voters' binaries before the listeners'.

**Tests.** `test_no_total_is_lost`.
