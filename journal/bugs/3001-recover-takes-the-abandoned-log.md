# 3001. After a restore, `recover` goes on from the abandoned log

**Fixed.** Found by an independent tester of the operator's tools. One voter's directory had `restore` and no copy, and stayed off. At a later outage it was started, and `recover` took its log. Of 70 acknowledged rows 10 were left, and the trash was empty.
A `recover` at the restore's first start did the same, and purged again the table that the restore was for.

**Cause.** `recover` took the log with the highest term. Only the voters' start passed over such a directory.

**Fix.** The terms leap at a restore, and `recover` asks the same function as the voters' start: see [the present history](../present-history.md), which also has the cost and what failed.
The same directory's panel of arbiters could have `recover` refused. That was found by reading, shown on real peers, and fixed in the same way.

**Tests.** `recovery/test_recover_after_a_restore.py`; `consensus::seat::restored`, which tries every mix of 13 voters; `simulate --restores`.
