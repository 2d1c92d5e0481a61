# 1022. Listeners lost records without counting them

**Partly fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** After a block of NULs, 10,000 lines became one row and one `malformed`. A peer that stopped with messages unread exited with 0.

**Cause.** Any NUL could switch a connection to framing by NULs. The exit status went by the queue alone.

**Fix.** A run of NULs is skipped, and a line without a priority always ends at its newline. A stop with messages unread exits with 1. What a crash takes from the queue is still not counted. No fix for that was tried.

**Cost.** A message of several lines without a priority is several rows, even if a NUL ends it.

**What is left.** The records that a listener has not committed when its peer crashes are lost, and not counted. **Meanwhile.** Append over HTTP what must not be lost.

**Tests.** `tests/listeners/test_syslog_lost_over_tcp.py`.
