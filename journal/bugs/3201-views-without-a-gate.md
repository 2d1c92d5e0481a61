# 3201. A view could name version 5's system functions before that was final

**Fixed.** An independent tester of the upgrade found it. Peers of version 4 then refused to read the view, also after the way back. No answer was wrong.

**Cause.** The gate of views knew only `time_bucket_gapfill` and lists of networks.

**Fix.** It has `format`, the tests of privileges, `pg_get_partkeydef` and the four new tables of `pg_catalog` too. The other additions to the system tables are in [bug 3202](3202-small-faults-of-the-upgrade.md).

**Cost.** Until `finalize`, a new view cannot read a table of one's own that has one of those four names.

**Test.** `crates/sql/tests/gate.rs`.
