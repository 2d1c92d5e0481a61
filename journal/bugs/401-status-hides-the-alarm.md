# 401. `shardcount status` hides the alarm for lost commits

**Fixed.**

**How it showed.** Found by a tester of the operator's tools. With `catalog.lost_snapshot` set, the command printed a sound cluster and exited with 0. Whoever watches by it never learned that appends must be sent again. That breaks promise 54.

**Cause.** It never read that field.

**Fix.** It names the snapshot, and exits with 1.

**Cost.** None.

**Tests.** The end of the last test in `test_bad_disks_and_paused_voters.py`.
