# 1707. During an upgrade from version 3, totals are lost until a new binary leads

**Fixed.** It was what remained of [1705](1705-counts-without-a-column.md).

**Cause.** Before version 4 is active, a total may go only into the `reported_` columns, since an older listener may have counted a part of its flow. A leader of version 3 adds a column only for an administrator, and a listener has no token.

**Fix.** The row is stored at once, as before. The counts that have no column go to an encrypted spool on the listener's disk (`collector::spool`). Once a new binary leads, it makes a companion table (`peer::companion`), and each file is appended to that once.
A table that has no room for more columns gets a companion too. [counts-without-a-column.md](../counts-without-a-column.md) has the other options.

**What is left.** While they wait, those counts are on one disk, and no query sees them.

**Tests.** `test_no_total_is_lost`, `tests/listeners/test_companion_tables.py`, and `a_peer_may_create_only_a_companion_and_the_leader_defines_it`.
