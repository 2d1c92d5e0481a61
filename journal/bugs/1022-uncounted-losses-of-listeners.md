# 1022. Listeners lost records without counting them

**Fixed.** An independent tester of the listeners and of `load`, and a review of the project's documents, found it.

**How it showed.** After a block of NULs, 10,000 lines became one row and one `malformed`. A peer that stopped with messages unread exited with 0. What a crash took from the queue showed nowhere.

**Cause.** Any NUL could switch a connection to framing by NULs. The exit status went by the queue alone. The counters were only in memory.

**Fix.** A run of NULs is skipped, and a line without a priority ends at its newline. A stop with messages unread exits with 1. The queue's length is saved every 100 ms while it changes, and the next run logs and shows it. The records themselves cannot be saved, since no disk may hold a complete one. None of them was acknowledged.
A tester of the fix had a message of two lines split by that. On a connection that frames by NULs, such a line now goes on if its NUL has arrived.
Another found that a stop dropped a message whose end had not come, and that syslog's two listeners on one address shared a file. A silent connection now counts as ended, and TCP's file has its own name.

**Cost.** A small unsynced write, up to ten times a second. The count misses the last 100 ms, or half a minute in a power cut, and includes a batch that may have been committed. A connection's first message is several rows if it has several lines and no priority, even if a NUL ends it.

**Tests.** `tests/listeners/test_syslog_lost_over_tcp.py` and `test_records_lost_in_a_crash.py`. Those testers' cases are in `test_totals_out_of_order.py`, `test_message_held_at_a_stop.py` and `test_trail_of_two_listeners.py`.
