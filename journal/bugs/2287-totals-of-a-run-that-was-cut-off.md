# 2287. A run that was cut off from its start lost the counts of all final totals

**Fixed.** In a table from version 3, however long ago the upgrade was, such flows had NULL counts and were counted as `before_upgrade`.

**Cause.** A total counts only if its flow surely began after the upgrade. A run that never reached the cluster does not know when it began, so the next run took 1970.

**Fix.** The file of the spool's key also has a time that the cluster has vouched for. A later run began after that, also on an older copy of the disk.

**Test.** `test_a_later_flow_counts_though_its_listeners_run_never_learned_the_time`.
