# 1022. Listeners lost records without counting them

**Partly fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** After a block of NULs, 10,000 lines became one row and one `malformed`. A peer that stopped with messages unread exited with 0.

**Cause.** Any NUL could switch a connection to framing by NULs. The exit status went by the queue alone.

**Fix.** A run of NULs is skipped, and a line without a priority ends at its newline. A stop with messages unread exits with 1. What a crash takes from the queue is still not counted. No fix for that was tried.
A tester of the fix had a message of two lines split by that. On a connection that frames by NULs, such a line now goes on if its NUL has arrived.

**Cost.** A connection's first message is several rows if it has several lines and no priority, even if a NUL ends it.

**What is left.** The records that a listener has not committed when its peer crashes are lost, and not counted. **Meanwhile.** Append over HTTP what must not be lost.

**Tests.** `tests/listeners/test_syslog_lost_over_tcp.py`. That tester's cases are in `tests/listeners/test_totals_out_of_order.py`.
