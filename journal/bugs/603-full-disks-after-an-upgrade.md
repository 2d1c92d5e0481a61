# 603. After an upgrade, full disks purged no expired rows for a day

**Fixed.**

**How it showed.** A cluster with small disks and a retention of 5 seconds took every append under f03f0682. After the upgrade it took 30, and refused all others until `PURGE TRASH`.

**Cause.** The rows that the old version was about to delete were always marked as sudden, which also protects all that expire after them.

**Fix.** They are sudden only if the floor lags by more than the horizon's usual step. Rows that fall due during a longer stop are still sudden, since no peer saw that time pass. [The manual](../../docs/retention.md#the-trash) says what to run then.

**Measured.** The same cluster now goes on, and refused 18 of 109 appends with `too_few_peers`, since nothing is purged early until disks are full.

**Tests.** `rows_that_version_22_was_about_to_delete_are_sudden_only_if_they_span_many_steps`.
