# 1440. Given-up rows never reached the trash if five holders counted as drained

**Fixed.** A tester of the operator's tools found it. Five drains had been called off in the lost end, and those peers had taken appends. After `recover` the rows counted as unreadable, and `PURGE TRASH` deleted them.

**Cause.** A search gave a drained peer no seat, since it may be switched off at any time.

**Fix.** It does if the rows would otherwise have under ten holders. The drain then moves the stripe like any other. Version 2 refuses such a group, so until version 3 is final the cell counts as searching, and no purge ends that.

**Cost.** Before `finalize`, the operator must call those drains off again.

**Tests.** `tests/recovery/test_given_up_rows_on_drained_peers.py`.
