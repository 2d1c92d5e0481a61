# 1111. Senders were not told that their rows had expired

**Fixed.** Independent testers of the core, the clients and the console found it.

Rows were counted against the horizon, which moves only to pass rows. They are now counted against the horizon that is due, and the console shows the count.

The PostgreSQL port sends a warning with it.

**Tests.** `tests/trash/test_expired_rows_not_counted.py` and `tests/clients/test_what_the_console_leaves_out.py`. `tests/summaries/test_stored_answers_on_the_port.py` has the port.
