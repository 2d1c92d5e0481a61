# 1705. After an upgrade, the counts of unsampled exporters were lost

**Fixed.** A review of the upgrade found it, before version 4 was released.

**Cause.** An exporter without a `default_sampling` has its counts only in the `reported_` columns. Version 3 needed no such key, and its table has no such columns. So an operator who only replaced the binaries kept the rows and lost their counts.

**Fix.** A listener has the columns added when a record first needs one (`peer::reported`). The command is the released `AddColumn`, so this works before the activation too. The leader takes only these six names without a token,
for a table with `bytes` or `packets`, and chooses their types and families itself. A leader of version 3 refuses. Until a new one leads, a flow without a rate has its counts unmultiplied in `bytes` and `packets`, beside a `sampling` of 0.

Totals have no such place, and go to another table: see [1707](1707-totals-under-an-old-leader.md).

**Tests.** `test_no_delta_is_lost`, `tests/listeners/test_tables_without_reported_counts.py`, and `a_peer_may_add_only_the_reported_columns_and_the_leader_defines_them`.
